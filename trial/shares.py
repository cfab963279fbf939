#!/usr/bin/env python3
"""shares.py NAME PERF BINARY ARG...: runs a benchmark, and prints each rate's costs in brief."""
import json, os, re, signal, subprocess, sys, time
from collections import Counter, defaultdict

name, perf, *command = sys.argv[1:]
out = os.environ.get("OUT", "/tmp")
KERNEL = {"send": "sendmsg|sendto|sock_write_iter|net_rx_action", "recv": "recvmsg|recvfrom|sock_read_iter",
          "fault": "page_fault", "wake": "epoll|futex|nanosleep|eventfd|timerfd|poll|sched|hrtimer", "kother": ""}
USER = {"gen": "hotshard_bench|hdrhist|rand", "reader": "hotshard_reader|node::reading|from_pool", "clean": "upkeep|copier",
        "steward": "node::steward", "origin": "node::origin", "pool": "channel::pool|hotshard_wire", "chan": "node::channel",
        "node": "hotshard_node", "client": "hotshard_client|hotshard_link|mio", "server": "memory_server",
        "fmt": "hotshard_format|hotshard_map|postcard|serde", "copy": "memmove|memcpy|memset|memcmp", "sum": "xx|crc",
        "alloc": "mi_|malloc|free|alloc", "clock": "vdso|clock_gettime|Timespec", "other": ""}
if perf == "1":
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    recorder = subprocess.Popen(f"perf record -q -e cpu-clock -F 299 -k realtime -g --kernel-callchains -C {cpus} -o {out}/{name}.perf".split())
with open(f"{out}/{name}.json", "w") as file:
    bench = subprocess.Popen([*command, "--json"], stdout=file, stderr=subprocess.PIPE, text=True)
    ends = []
    for line in bench.stderr:
        if m := re.match(r"(\S+)/s \S+ s: done (\S+) .*?\| (.*?) ms \| (.*?) \| (\d+) ns", line):
            ends.append((time.time(), m))
        elif re.search("rror|anic|Loaded|hotshard:", line):
            print(line.strip()[:150])
    bench.wait()
report = json.load(open(f"{out}/{name}.json"))
for (_, m), run in zip(ends, report["runs"]):
    print(name, m[1], m[2], m[3].replace("p50 ", "").replace(" p99.9 ", "/").replace(" p99 ", "/"), re.sub(r"([a-z])[a-z_]+ ?", r"\1", m[4]), m[5])
    if (n := run.get("nodes")) and os.environ.get("COUNTS", "1") == "1":
        c, s = n["counters"], float(command[command.index("--duration") + 1])
        keys = ["rounds", "pool_frames", "peer_frames", "relocations", "long_batches", "batches", "watermark_waits", "hedges", "pool_verbs"]
        print("  k/s", " ".join(f"{k.replace('_frames', '')[:6]} {c[k] / s / 1e3:.0f}" for k in keys if k in c))
if perf == "1":
    recorder.send_signal(signal.SIGINT)
    recorder.wait()
    seconds = float(command[command.index("--duration") + 1])
    tables = []
    for end, m in ends:
        span = (end - seconds + 0.3, end - 0.9)
        text = subprocess.run(f"perf script -F comm,time,ip,sym --no-inline --time {span[0]:.3f},{span[1]:.3f} -i {out}/{name}.perf".split(), capture_output=True, text=True).stdout
        kinds, symbols = defaultdict(Counter), Counter()
        unit = 1 / 299 / (span[1] - span[0])
        for comm, stack in re.findall(r"^(\S.*?) +[\d.]+: *\n((?:\t.*\n)*)", text, re.M):
            top = stack.split("\n")[0].split(None, 1)
            kernel = bool(top) and top[0].startswith("ffff")
            kind = next(k for k, v in KERNEL.items() if re.search(v, stack)) if kernel else "user"
            kinds[comm][kind] += unit
            if kernel and comm != "swapper":
                symbols[comm[:3] + ":" + top[1][:26]] += unit
        text = subprocess.run(f"perf script -G -F comm,time,ip,sym --no-inline --time {span[0]:.3f},{span[1]:.3f} -i {out}/{name}.perf".split(), capture_output=True, text=True).stdout
        layers, users = Counter(), Counter()
        for comm, ip, sym in re.findall(r"^ *(\S.*?) +[\d.]+: +(\w+) (.*)", text, re.M):
            if not ip.startswith("ffff") and re.match("generator|hotshard-n|hotshard-s", comm):
                layers[next(k for k, v in USER.items() if re.search(v, sym))] += unit
                users[sym] += unit
        print("  user", " ".join(f"{k} {v:.2f}" for k, v in layers.most_common() if v > 0.02))
        with open(f"{out}/{name}.{m[1]}.user", "w") as file:
            print("\n".join(f"{v:.3f} {k}" for k, v in users.most_common(150)), file=file)
        with open(f"{out}/{name}.{m[1]}.txt", "w") as file:
            for comm, n in sorted(kinds.items(), key=lambda it: -it[1].total())[:5]:
                print(f"  {m[1]} {comm[:10]} {n.total():.1f}:", " ".join(f"{k} {v:.1f}" for k, v in n.most_common() if v > 0.05))
            print(name, m[1], " ".join(f"{k} {v:.2f}" for k, v in symbols.most_common(16)), file=file)
