#!/usr/bin/env python3
"""segments.py FOLDER: a running cluster's TCP segments a second, by the roles of sender and receiver."""
import json, re, subprocess, sys, time
from collections import Counter

roles = {it["pid"]: it["role"][:6] for it in json.load(open(sys.argv[1] + "/cluster.json"))["processes"]}
def read():
    text = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True).stdout
    found = {}
    for line in text.splitlines():
        if pid := re.search(r"pid=(\d+)", line):
            number = lambda name: int((re.search(rf" {name}:(\d+)", line) or [0, 0])[1])
            found[tuple(line.split()[3:5])] = (roles.get(int(pid[1])), number("data_segs_out"), number("segs_out"), number("bytes_sent"), " bbr" in line)
    return time.time(), found
(a, old), _, (b, new) = read(), time.sleep(1.5), read()
sums = {}
for (here, there), it in new.items():
    if (here, there) in old and (there, here) in new:
        was = old[here, there]
        sums.setdefault((it[0], new[there, here][0]), Counter()).update(links=1, bbr=it[4], data=(it[1] - was[1]) / (b - a), acks=(it[2] - it[1] - was[2] + was[1]) / (b - a), MB=(it[3] - was[3]) / (b - a) / 1e6)
for pair, n in sums.items():
    if n["data"] + n["acks"] > 300:
        print(" ", *pair, *(f"{k} {v:.0f}" for k, v in n.items()))
