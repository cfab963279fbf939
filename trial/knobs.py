#!/usr/bin/env python3
"""knobs.py TIMES 'RATE:a=1,b=2 RATE:' BINARY ARG...: switches the knobs of crates/wire/src/trial.rs inside one cluster."""
import json, os, random, re, shutil, statistics, struct, subprocess, sys, tempfile, time

times, settings, *command = sys.argv[1:]
folder = tempfile.mkdtemp(dir=os.environ.get("OUT"))
os.mkdir(folder + "/knobs")
def turn(setting):
    chosen = {k: int(v) for k, v in re.findall(r"(\w)=(\d+)", setting)}
    for pid in os.listdir(folder + "/knobs"):
        with open(f"{folder}/knobs/{pid}", "r+b") as file:
            file.write(struct.pack("26Q", *(chosen.get(chr(97 + n), 0) for n in range(26))))
settings = settings.split()
plan = ["1M:", *(it for _ in range(int(times)) for it in random.sample(settings, len(settings)))]
flags = ["--rates", ",".join(it.split(":")[0] for it in plan)]
bench = subprocess.Popen([*command, *flags, "--json", "--dir", folder + "/logs"], stdout=open(folder + "/report", "w"), stderr=subprocess.PIPE, text=True, env={**os.environ, "KNOBS": folder + "/knobs"})
marks, began, said = [], time.time(), []
for line in bench.stderr:
    if re.match(r"\S+/s \S+ s: done", line):
        said.append(plan[len(marks)] + line[line.index(" done"):][:12])
        marks.append(int(open("/proc/stat").readline().split()[8]))
        if len(marks) < len(plan): turn(plan[len(marks)])
    elif re.search("rror|anic|hotshard:", line): print(line.strip()[:150])
bench.wait()
print(f"# {time.time() - began:.0f} s", *command[2:])
try: runs = json.load(open(folder + "/report"))["runs"][1:]
except ValueError: sys.exit(" ".join(said))
for setting in settings:
    own = [(run, b - a) for it, run, a, b in zip(plan[1:], runs, marks, marks[1:]) if it == setting]
    mean = lambda of: statistics.mean(of(it[0]) for it in own)
    column = lambda name, digits, unit=1: ",".join(f"{it[0][name] / unit:.{digits if it[0][name] / unit < 20 else 0}f}" for it in own)
    count = lambda name: mean(lambda r: r["nodes"]["counters"][name] / r["seconds"] / 1e3)
    late = mean(lambda r: r["completed_share"]) < 0.99
    print(setting, *([column("lookups_per_s", 1, 1e6), "U" + column("updates_per_s", 2, 1e6), f"u{mean(lambda r: r['update_p50_ms']):.0f}"] if late else [column("p50_ms", 1), column("p99_ms", 1), "u" + column("update_p99_ms", 0)]),
        "c" + "+".join(f"{mean(lambda r: r['cpu']['by_kind'].get(k, 0)):.1f}" for k in ("nodes", "memory_servers", "coordinators")),
        f"f{count('pool_frames'):.0f}+{count('peer_frames'):.0f} P{mean(lambda r: r['nodes']['period_ms'] or 0):.1f} R{mean(lambda r: r['nodes']['rounds_per_batch']):.0f}",
        f"o{count('lookups_owner'):.0f} h{count('hedges'):.0f} m{count('relocations'):.0f} sh{count('lookups_shed'):.0f} ns{sum(it[0]['unsent'] for it in own) // 1000}",
        f"ws{count('writes_shed'):.0f} ?{sum(it[0]['unknown_updates'] for it in own)}/{sum(it[0]['nodes']['counters']['writes_unknown'] for it in own)} W{sum(it[0]['wrong_answers'] for it in own)} st" + ",".join(str(it[1] // 100) for it in own), flush=True)
shutil.rmtree(folder)
