#!/usr/bin/env python3
"""Switches the knobs of crates/wire/src/trial.rs inside one running cluster.

knobs.py TIMES 'RATE:p=2000,l=2 RATE:' BINARY ARG...   one run for each setting, TIMES over, in random order
"""
import ctypes, json, mmap, os, random, re, shutil, statistics, struct, subprocess, sys, tempfile, time

times, settings, *command = sys.argv[1:]
folder = tempfile.mkdtemp(dir=os.environ.get("OUT"))
os.mkdir(folder + "/knobs")
CPUS, libc, first_pins = sorted(os.sched_getaffinity(0)), ctypes.CDLL(None), {}
def processes(): return json.load(open(folder + "/logs/cluster.json"))["processes"]
def threads(pid): return [int(it) for it in os.listdir(f"/proc/{pid}/task")]
def turn(setting):
    chosen = {k: int(v) for k, v in re.findall(r"(\w)=(\d+)", setting)}
    for pid in os.listdir(folder + "/knobs"):
        with open(f"{folder}/knobs/{pid}", "r+b") as file:
            file.write(struct.pack("26Q", *(chosen.get(chr(97 + n), 0) for n in range(26))))
    # Z cores for the servers, Y for the coordinators, G groups for the nodes, S µs for the nodes' slices
    z = chosen.get("Z", len(CPUS) // 5)
    rest, apart, y = CPUS[:-z], CPUS[-z:], chosen.get("Y", 0)
    control, rest = rest[:y] or rest, rest[y:]
    count = chosen.get("G", len(rest) // 2)
    groups = [[0, rest[n * len(rest) // count:(n + 1) * len(rest) // count]] for n in range(count)]
    for it in processes():
        cpus = first_pins.setdefault(it["pid"], os.sched_getaffinity(it["pid"]))
        if not set("ZYG") & set(chosen): pass
        elif it["role"] == "node":
            group = min(groups, key=lambda group: (group[0] + 1) / len(group[1]))
            group[0], cpus = group[0] + 1, group[1]
        elif it["role"] == "memory-server":
            cpus = apart if 12 % z or "A" in chosen else [apart[it["index"] % z]]
        else: cpus = control
        for thread in threads(it["pid"]):
            try: os.sched_setaffinity(thread, cpus)
            except OSError: pass
            if it["role"] == "node" and "S=" in " ".join(settings):
                libc.syscall(314, thread, struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, chosen.get("S", 2000) * 1000, 0, 0), 0)
def tallies():
    all = []
    for it in processes():
        if it["role"] == "node" and os.path.exists(path := f"{folder}/knobs/{it['pid']}"):
            stat = [list(map(int, open(f"/proc/{it['pid']}/task/{t}/schedstat").read().split())) for t in threads(it["pid"])]
            all.append([*struct.unpack("2048Q", open(path, "rb").read())[32:], time.time() * 1e9, *map(sum, zip(*stat))])
    steal = int(open("/proc/stat").readline().split()[8])
    return all, steal
settings = settings.split()
plan = [it for _ in range(int(times)) for it in random.sample(settings, len(settings))]
plan = [plan[0].split(":")[0] + ":s=0", *plan]
out = open(folder + "/report", "w")
flags = ["--rates", ",".join(it.split(":")[0] for it in plan) + ",1000"]
bench = subprocess.Popen([*command, *flags, "--json", "--dir", folder + "/logs"], stdout=out, stderr=subprocess.PIPE, text=True, env={**os.environ, "KNOBS": folder + "/knobs"})
marks, began = [], time.time()
for line in bench.stderr:
    if re.match(r"\S+/s \S+ s: done", line) or line.startswith("Overwrote"):
        if len(marks) <= len(plan): marks.append(tallies())
        if len(marks) <= len(plan): turn(plan[len(marks) - 1])
    elif re.search("rror|anic|hotshard:", line): print(line.strip()[:150])
bench.wait()
runs = json.load(open(folder + "/report"))["runs"]
spans = [([[b - a for a, b in zip(*it)] for it in zip(x[0], y[0])], y[1] - x[1]) for x, y in zip(marks, marks[1:])]
def steps(nodes, lo, hi):
    bins = [[sum(it[64 + 10 * b + k] for it in nodes) for k in range(10)] for b in range(96)]
    total, before, sums, used = sum(it[0] for it in bins), 0, [0] * 10, []
    for b, it in enumerate(bins):
        part = max(0, min(before + it[0], hi * total) - max(before, lo * total)) / max(it[0], 1)
        before, sums = before + it[0], [s + part * v for s, v in zip(sums, it)]
        used.append(part)
    n = max(sums[0], 1)
    each = sorted((sum(p * it[64 + 10 * b] for b, p in enumerate(used)) for it in nodes), reverse=True)
    return "+".join(f"{v / n / 1e6:.1f}" for v in sums[2:8]) + f" L{100 * sums[8] / n:.0f}/{100 * sums[9] / n:.0f} top{100 * sum(each[:max(1, len(each) // 10)]) / n:.0f}"
print(f"# {time.time() - began:.0f} s", *command[2:])
for setting in settings:
    own = [(run, *span) for it, run, span in zip(plan, runs, spans) if it == setting]
    mean = lambda of: statistics.mean(of(it[0]) for it in own)
    column = lambda name, digits: ",".join(f"{it[0][name]:.{digits if it[0][name] < 20 else 0}f}" for it in own)
    count = lambda name: mean(lambda r: r["nodes"]["counters"][name] / r["seconds"] / 1e3)
    digits = 1 + (own[0][0]["p50_ms"] < 2)
    line = [setting, column("p50_ms", digits), column("p99_ms", digits), f"u{mean(lambda r: r['update_p50_ms']):.0f}/" + column("update_p99_ms", digits - 1),
        "c" + "+".join(f"{mean(lambda r: r['cpu']['by_kind'].get(k, 0)):.1f}" for k in ("nodes", "memory_servers", "coordinators")),
        f"f{count('pool_frames'):.0f}+{count('peer_frames'):.0f} L{100 * mean(lambda r: r['nodes']['long_batch_share']):.1f}/{100 * mean(lambda r: r['nodes']['watermark_wait_share']):.1f}",
        "st" + ",".join(str(it[2]) for it in own)]
    bad = sum(it[0]["failed_auctions"] + it[0]["failed_updates"] for it in own), sum(it[0]["wrong_answers"] for it in own)
    if any(bad): line.append(f"FAILED{bad[0]} WRONG{bad[1]}")
    if own[0][1]:
        nodes = [[sum(col) for col in zip(*it)] for it in zip(*(it[1] for it in own))]
        spread = lambda of, d: "/".join(f"{sorted(map(of, nodes))[n]:.{d}f}" for n in (0, len(nodes) // 2, -1))
        all = [sum(col) for col in zip(*nodes)]
        line += ["P" + spread(lambda it: it[1] / max(it[0], 1) / 1e6, digits), "w" + spread(lambda it: 100 * it[-2] / it[-4], 0),
            f"t{all[2] / max(all[0], 1):.1f} sw{all[-1] / max(all[0], 1):.1f} so{100 * all[4] / max(all[3], 1):.0f} D{all[5]}", "|", steps(nodes, 0.98, 0.998)]
        line += ["| mid", steps(nodes, 0.3, 0.7)]
    print(*line, flush=True)
    if setting in ("6M:", "6.25M:"):
        for run, *_ in own: print("  ticks", *(f"{it['p99_ms']:.{digits - 1}f}" for it in run["timeline"]), "shift", [it["at_s"] for it in run["shifts"]], "moved", run["nodes"]["counters"]["relocations"] // 1000)
    if "z=1" in setting:
        bins = [all[1100 + 11 * b:1111 + 11 * b] for b in range(48)]
        total, before, groups = sum(sum(it[2:]) for it in bins), 0, {}
        for it in bins:
            groups.setdefault(sum((before + sum(it[2:]) / 2) / total > edge for edge in (0.3, 0.6, 0.85, 0.95)), []).append(it)
            before += sum(it[2:])
        print("  share/wall: caller read finish round peers steward tick rest end")
        for it in groups.values():
            n, wall, *phases = map(sum, zip(*it))
            if n: print(f"  {100 * sum(phases) / total:.0f}%/{wall / n / 1e3:.0f}:", *(f"{v / n / 1e3:.0f}" for v in phases))
shutil.rmtree(folder)
