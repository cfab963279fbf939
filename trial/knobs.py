#!/usr/bin/env python3
"""Switches the knobs of crates/wire/src/trial.rs inside one running cluster.

knobs.py whole TIMES 'RATE:p=2000,l=2 RATE:' BINARY ARG...   one run for each setting, TIMES over
knobs.py halves RATE 'BASE l=2 c=1000' BINARY ARG...         half of the nodes have each setting, and change sides
"""
import json, math, os, random, re, shutil, statistics, struct, subprocess, sys, tempfile, time

mode, first, settings, *command = sys.argv[1:]
folder = tempfile.mkdtemp(dir=os.environ.get("OUT"))
os.mkdir(folder + "/knobs")
def turn(pids, setting):
    values = [0] * 26
    values[3] = 10000
    for letter, value in re.findall(r"(\w)=(\d+)", setting):
        values[ord(letter) - 97] = int(value)
    for pid in pids:
        if os.path.exists(path := f"{folder}/knobs/{pid}"):
            with open(path, "r+b") as file:
                file.write(struct.pack("26I", *values))
def pin(setting):
    """z cores for the servers, y for the coordinators, and groups of g for the nodes."""
    chosen = {"z": len(CPUS) // 5, "g": 2, "y": 0} | {k: int(v) for k, v in re.findall(r"([gyz])=(\d+)", setting)}
    rest, apart = CPUS[:-chosen["z"]], CPUS[-chosen["z"]:]
    control, rest = rest[:chosen["y"]] or rest, rest[chosen["y"]:]
    count = len(rest) // chosen["g"]
    groups = [[0, rest[n * len(rest) // count:(n + 1) * len(rest) // count]] for n in range(count)]
    for it in json.load(open(folder + "/logs/cluster.json"))["processes"]:
        if it["role"] == "node":
            group = min(groups, key=lambda group: (group[0] + 1) / len(group[1]))
            group[0], cpus = group[0] + 1, group[1]
        else:
            cpus = [apart[it["index"] % len(apart)]] if it["role"] == "memory-server" else control
            cpus = apart if it["role"] == "memory-server" and 12 % len(apart) else cpus
        for thread in os.listdir(f"/proc/{it['pid']}/task"):
            try:
                os.sched_setaffinity(int(thread), cpus)
            except OSError:
                pass
CPUS = sorted(os.sched_getaffinity(0))
def cpu(pids):
    return sum(int(open(f"/proc/{pid}/task/{it}/schedstat").read().split()[0]) for pid in pids for it in os.listdir(f"/proc/{pid}/task"))
settings = settings.split()
if mode == "factors":
    levels = [it.split("|") for it in settings]
    columns = [random.sample(it * int(first), len(it) * int(first)) for it in levels]
    drawn = [[column[n] for column in columns] for n in range(int(first))]
    plan = [it[0] + ":" + ",".join(it[1:]) for it in drawn]
    flags, mode = ["--rates", ",".join(it[0] for it in drawn)], "whole"
elif mode == "whole":
    levels = None
    plan = [it for _ in range(int(first)) for it in random.sample(settings, len(settings))]
    flags = ["--rates", ",".join(it.split(":")[0] for it in plan)]
else:
    flags = ["--rate", first, "--duration", str(int(4 * (len(settings) - 1) + 3))]
out = open(folder + "/report", "w")
bench = subprocess.Popen([*command, *flags, "--json", "--dir", folder + "/logs"], stdout=out, stderr=subprocess.PIPE, text=True, env={**os.environ, "KNOBS": folder + "/knobs"})
lines = []
for line in bench.stderr:
    if m := re.match(r"\S+/s \S+ s: done (\S+) .*?p50 (\S+) p99 (\S+) .*update (\S+) ms \| (\S+) cores", line):
        lines.append(m.groups())
    elif re.search("rror|anic|hotshard:", line):
        print(line.strip()[:150])
    if mode == "whole" and (m or line.startswith("Overwrote")) and len(lines) < len(plan):
        turn(os.listdir(folder + "/knobs"), plan[len(lines)])
        if re.search("[gyz]=", " ".join(plan)):
            pin(plan[len(lines)])
    if mode == "halves" and line.startswith("Overwrote"):
        nodes = [it["pid"] for it in json.load(open(folder + "/logs/cluster.json"))["processes"] if it["role"] == "node"]
        turn(os.listdir(folder + "/knobs"), settings[0])
        time.sleep(2)
        for setting in settings[1:]:
            ratios = []
            for _ in range(5):
                random.shuffle(nodes)
                halves, used = [nodes[::2], nodes[1::2]], [0, 0]
                for _ in range(2):
                    turn(halves[0], settings[0]), turn(halves[1], settings[0] + "," + setting)
                    time.sleep(0.11)
                    before = [cpu(it) for it in halves]
                    time.sleep(0.26)
                    used = [sum + cpu(it) - was for sum, it, was in zip(used, halves, before)]
                    halves.reverse()
                ratios.append(100 * (used[1] / used[0] - 1))
            print(f"{setting} {statistics.mean(ratios):+.1f}% ±{statistics.stdev(ratios) / 2.2:.1f}", end="; ", flush=True)
bench.wait()
if mode == "halves":
    print(*lines)
elif levels:
    runs = json.load(open(folder + "/report"))["runs"]
    rows = [[math.log(min(float(line[n]), most)) for n, most in ((1, 15), (2, 40), (3, 120), (4, 99))] + [math.log(run["nodes"]["period_ms"])] for line, run in zip(lines, runs)]
    drawn = [[*it, n // 12] for n, it in enumerate(drawn)]
    fits = []
    for column in zip(*rows):
        left, effects = list(column), {}
        for _ in range(30):
            for nth in range(len(levels) + 1):
                for level in {it[nth] for it in drawn}:
                    own = [n for n in range(len(left)) if drawn[n][nth] == level]
                    mean = statistics.mean(left[n] for n in own)
                    effects[nth, level] = effects.get((nth, level), 0) + mean
                    for n in own:
                        left[n] -= mean
        fits.append((effects, statistics.stdev(left)))
    print("p50 p99 update cores period; means", *(f"{math.exp(statistics.mean(it)):.2f}" for it in zip(*rows)), "strays", *(f"{100 * it:.0f}" for _, it in fits), "of", len(rows))
    for nth, all in enumerate(levels):
        for level in all[1:]:
            print(level, *(f"{100 * (it.get((nth, level), 0) - it.get((nth, all[0]), 0)):+.0f}" for it, _ in fits), end="; ")
    print("\nbest:")
    for rate in levels[0]:
        for p99, line, setting in sorted((float(line[2]), line, it) for line, it in zip(lines, plan) if it.startswith(rate + ":"))[:2]:
            print(*line[1:], re.sub(r",+", ",", setting.replace("-", "")))
else:
    runs = json.load(open(folder + "/report"))["runs"]
    seconds = float(command[command.index("--duration") + 1])
    for setting in settings:
        own = [(line, run["nodes"]) for it, line, run in zip(plan, lines, runs) if it == setting]
        mean = lambda of: statistics.mean(of(*it) for it in own)
        column = lambda nth, digits: ",".join(f"{float(line[nth]):.{digits if float(line[nth]) < 20 else 0}f}" for line, _ in own)
        print(setting, column(1, 1), column(2, 1), "u" + column(3, 0), f"c{mean(lambda l, n: float(l[4])):.1f} P{mean(lambda l, n: n['period_ms']):.2f}",
              f"f{mean(lambda l, n: n['counters']['pool_frames']) / seconds / 1e3:.0f}+{mean(lambda l, n: n['counters']['peer_frames']) / seconds / 1e3:.0f}",
              f"L{100 * mean(lambda l, n: n['long_batch_share']):.0f}/{100 * mean(lambda l, n: n['watermark_wait_share']):.0f}")
shutil.rmtree(folder)
