"""Coordinator 2 is down while 0 and 1 go on. Their hosts die. The operator replaces them and vouches for 2, as the manual says, while the new side cannot reach the pool.
When it can, it refuses, and the manual says "bring back one of their folders". The operator does so: the new coordinator 0 is restarted with the old 0's folder.

Right: every key has its acknowledged value. Control: the pool is in reach from the start.
"""

import shutil
from collections import Counter

import redis

import rig
from coordinators import each, flag, phases, refused, spare
from rig import need, sleep, wait


def case(control):
    with rig.Cluster(nodes=2, shards=16, memory="256MiB").watch_links() as c:
        a, b, z = c.coordinators
        need(not refused(c.nodes[0], "old"), "cannot write")
        sleep(1)
        z.kill()
        sleep(1)
        for i in range(20):
            each(c.nodes[0], "SET", "x" * 4000, keys=[f"fill:{i}:{k}" for k in range(400)])
        need(wait(lambda: not refused(c.nodes[0], "new"), 5), "cannot write")
        sleep(1)
        c.list = c.list.replace("24200", "24204").replace("24201", "24205")
        a2, b2 = spare(c, 0, 24204, c.list), spare(c, 1, 24205, c.list)
        a.kill()
        b.kill()
        if not control:
            c.cut([a2, b2, z], c.servers)
        flag(z, "--coordinators", c.list)
        a2.start()
        b2.start()
        z.start("--vouch")
        sleep(4)
        c.heal()
        sleep(5)
        print(
            "before:", phases(c), c.status().get("problems"), [p.name for p in (a2, b2, z) if "bring back one of their folders" in p.log()]
        )
        a2.kill()
        d = flag(a2, "--data")
        shutil.rmtree(d)
        shutil.copytree(f"{c.folder}/c0", d)
        a2.start()
        for n in c.nodes:
            n.kill()
            flag(n, "--coordinators", c.list)
            n.start()
        wait(lambda: not any("not serv" in str(x) or isinstance(x, redis.ConnectionError) for x in each(c.nodes[0], "GET")), 20)
        got = Counter(str(x)[:24] for x in each(c.nodes[0], "GET"))
        print(phases(c), c.status().get("problems"))
        return set(got) != {"b'new'"}, str(dict(got))


rig.main(case)
