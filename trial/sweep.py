"""Runs one cluster through several settings: sweep.py BINARY 'ARGS' 'RATE KNOBS' ..."""
import ctypes, struct, os, re, subprocess, sys, threading, time
binary, args, cells = sys.argv[1], sys.argv[2].split(), [c.split() for c in sys.argv[3:]]
fixed = [a for a in args if re.fullmatch("[a-z][0-9]+", a)]
args = [a for a in args if a not in fixed]
def threads():
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            if os.readlink(f"/proc/{pid}/exe") == binary:
                for tid in os.listdir(f"/proc/{pid}/task"):
                    s = open(f"/proc/{pid}/task/{tid}/stat").read()
                    f = s[s.rindex(")") + 2:].split()
                    yield int(pid), int(tid), s[s.index("(") + 1:s.rindex(")")], int(f[11]) + int(f[12])
        except OSError:
            pass
touched = False
ALL = sorted(os.sched_getaffinity(0))
def apply(cell):
    global touched
    open("/tmp/knobs.new", "w").write(" ".join(fixed + cell[1:])); os.rename("/tmp/knobs.new", "/tmp/knobs")
    big = {w[0]: int(w[1:]) for w in cell[1:] if w[0].isupper()}
    if not big and not touched:
        return
    touched = True
    all = list(threads())
    nodes = sorted((t for t in all if t[2] == "hotshard-node"), key=lambda t: -t[3])
    servers = [t for t in all if t[2] == "hotshard-memory"]
    cpus = {}
    if big.get("P"):
        count = big["P"]
        for i, t in enumerate(nodes):
            cpus[t[0]] = {ALL[i]} if i < count else {ALL[count + (i - count) % (len(ALL) - big.get("Q", 6) - count)]}
        for i, t in enumerate(servers):
            cpus[t[0]] = {ALL[-1 - i % big.get("Q", 6)]}
    if big.get("C"):
        width = big["C"]; groups = len(ALL) // width
        order = nodes + servers
        for i, t in enumerate(order):
            g = i % groups if i // groups % 2 == 0 else groups - 1 - i % groups
            cpus[t[0]] = set(ALL[g * width:(g + 1) * width])
    first = {t[1] for t in (nodes[:big.get("K", 0)] + servers if big.get("K") else [])}
    for pid, tid, name, _ in all:
        try:
            if pid in cpus: os.sched_setaffinity(tid, cpus[pid])
            if name in ("generator", "hotshard-node", "hotshard-memory"):
                runtime = big.get({"generator": "G", "hotshard-node": "S", "hotshard-memory": "M"}[name], 1000) * 1000
                ctypes.CDLL(None).syscall(314, tid, struct.pack("IIQiIQQQ", 48, 3 if name == "hotshard-node" and big.get("B") else 0, 0, -10 if tid in first else 0, 0, runtime, 0, 0), 0)
            if name == "generator":
                os.setpriority(os.PRIO_PROCESS, tid, big.get("N", 0))
        except OSError:
            pass
def stat():
    t = open("/proc/stat").read()
    c = [sum(x) for x in zip(*([int(x) for x in l.split()[1:9]] for l in t.splitlines() if re.match("cpu\\d", l) and int(l.split()[0][3:]) in ALL))]
    return c[0] + c[1], c[2] + c[5] + c[6], int(re.search(r"ctxt (\d+)", t)[1]), c[7]
seen = ""
def sample():
    global seen
    time.sleep(1.8); a = stat(); time.sleep(1); b = stat()
    seen = f"u{(b[0]-a[0])/100:.1f} k{(b[1]-a[1])/100:.1f} cs{(b[2]-a[2])//1000} st{b[3]-a[3]}"
open("/tmp/knobs", "w").write(" ".join(fixed))
line = [binary, "bench", "auction", *"--nodes 40 --memory-servers 12 --keys 5M --duration 2 --warm-up 1 --brief".split(), *args, "--rates", ",".join(c[0] for c in cells)]
run = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
print("#", *args, *fixed)
at = 0
for text in run.stdout:
    m = re.search(r"done (\S+).*p50 (\S+) p99 (\S+) p99.9 (\S+).*update (\S+) ms \| (\S+) cores \((.*)\).*generator (\d+)(?:, frames (\S+) peer (\S+))?", text)
    if m:
        parts = re.sub(r"([a-z])[a-z_]* ", r"\1", m[7]).replace(",", "")
        print(*cells[at], "|", m[2], m[3], m[4], "U" + m[5], "" if m[1] == "100.0%" else m[1], "|", m[6], parts, "g" + m[8], m[9], m[10], seen)
        at += 1
    elif not re.match("Start|Load|Overw", text):
        print(text[:150].rstrip())
    if at < len(cells) and (m or text.startswith("Overw") or "valkey" in args and text.startswith("Loaded")):
        apply(cells[at]); threading.Thread(target=sample).start()
