"""sitting.py NAME SECONDS COMMAND...: runs a benchmark, and prints each run in a line, with where its processes' time went."""
import glob, json, os, subprocess, sys, tempfile, time
name, limit = sys.argv[1], float(sys.argv[2])
out, err = tempfile.TemporaryFile("w+"), tempfile.TemporaryFile("w+")
child, began, samples = subprocess.Popen([*sys.argv[3:], "--json"], stdout=out, stderr=err), time.time(), []
marks = {}
cloud = "--network" in sys.argv
def sample():
    kinds = {}
    for pid in [p for f in glob.glob(f"/proc/{child.pid}/task/*/children") for p in open(f).read().split()]:
        line = open(f"/proc/{pid}/cmdline").read()
        kind = "bid" if "worker" in line else "srv" if "memory-server\0" in line or "valkey-server" in line else None
        if kind:
            stat = open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()
            wait = sum(int(open(f).read().split()[1]) for f in glob.glob(f"/proc/{pid}/task/*/schedstat")) / 1e9
            row = kinds.setdefault(kind, [0, 0, 0, 0])
            for i, v in enumerate([int(stat[11]) / 100, int(stat[12]) / 100, wait, 1]): row[i] += v
    return time.time(), kinds
while child.poll() is None:
    time.sleep(0.5)
    if time.time() - began > limit: child.kill()
    said = os.pread(err.fileno(), 1 << 20, 0).decode()
    if (state := (said.count(" s: done"), "Loaded" in said, "Overwrote" in said)) != marks.get("state"): marks.update({"state": state, state[0]: time.time()})
    try: cloud and samples.append(sample())
    except OSError: pass
ended = time.time(); out.seek(0); err.seek(0)
try: report = json.load(out)
except ValueError: print(name, "BROKE", err.read()[-300:]); sys.exit()
def net(n):
    r = n["reactions"]
    return (f"mv/ev/aside {r['moves']}/{r['evictions']}/{r['servers_set_aside']} " if r else "") + f"ping {n['ping']['p50_ms']:.1f}/{n['ping']['p99_ms']:.0f} {n['carried']/n['seconds']/1e3:.0f}kpps {n['carried_bytes']/n['seconds']/1e6:.0f}MB drop {n['dropped']} emu {n['cpu_seconds']/n['seconds']:.1f}c {n['busiest_thread']:.2f} late {n['late_p99_ms']:.1f} ov {n['overruns']}"
print(name, "load", "/".join(f"{it:.1f}" for it in sorted(report["settings"]["load_seconds"].values())), net(report["network_in_load"]) if cloud else "", f"wrong {report['wrong_answers']}")
for nth, r in enumerate(report["runs"]):
    line = f" {r['rate']/1e6:g}M {r['completed_share']:.1%} {r['p50_ms']:.1f}/{r['p99_ms']:.1f} u{r['update_p50_ms']:.0f}/{r['update_p99_ms']:.0f} {r['cpu']['cores_used']:.1f}c"
    if cloud:
        line += f" fail {r['failed_auctions']}/{r['failed_updates']} hedge {(r['nodes'] or {}).get('counters', {}).get('hedges', 0)/r['seconds']/1e3:.0f}k {net(r['network'])}"
        inside = [s for s in samples if 3.5 < s[0] - marks.get(nth, 0) < 2.5 + r["seconds"] and len(s[1]) == 2]
        if len(inside) > 1:
            (t0, a), (t1, b) = inside[0], inside[-1]
            line += "".join(f" {k} " + "/".join(f"{(b[k][i]-a[k][i])/(t1-t0)/b[k][3]:.2f}" for i in range(3)) for k in b)
    print(line)
