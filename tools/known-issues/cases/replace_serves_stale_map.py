"""Coordinator 2 is down while 0 and 1 go on. Then 0 is cut off (it runs, and has the whole log), 1 comes back with an older copy of its folder and 2 with its own.
They wait, rightly, and advise to replace the missing one. The operator does so.

Right: they refuse, as they do if 1's folder is empty, since the pool's stamps are past their log. Control: 1's folder is empty.
"""

import shutil
from collections import Counter

import rig
from coordinators import each, flag, phases, refused, served_after, spare
from rig import need, sleep


def case(control):
    with rig.Cluster(nodes=2, shards=16).watch_links() as c:
        a, b, z = c.coordinators
        need(not refused(c.nodes[0], "old"), "cannot write")
        sleep(1)
        d = f"{c.folder}/c1"
        b.pause()
        sleep(0.05)
        shutil.copytree(d, d + ".old")
        b.resume()
        z.kill()
        sleep(1)
        for i in range(20):
            each(c.nodes[0], "SET", "x" * 4000, keys=[f"fill:{i}:{k}" for k in range(400)])
        need(served_after(c.nodes[0], 5) and not refused(c.nodes[0], "new"), "cannot write")
        sleep(1)
        a2 = spare(c, 0, 24204, c.list.replace("24200", "24204"))
        c.cut([a], c.all)
        b.kill()
        shutil.rmtree(d)
        if not control:
            shutil.copytree(d + ".old", d)
        b.start()
        z.start()
        sleep(2)
        c.list = c.list.replace("24200", "24204")
        print("before:", phases(c), c.status().get("problems"), b.log().splitlines()[-1])
        r = c.admin("replace", 0, a2.address)
        print(r.returncode, r.stdout, r.stderr)
        a2.start()
        sleep(4)
        for n in c.nodes:
            n.kill()
            flag(n, "--coordinators", c.list)
            n.start()
        sleep(6)
        got = Counter(str(x)[:24] for x in each(c.nodes[0], "GET"))
        print("after:", phases(c), c.status().get("problems"))
        return any(k == "None" or k.startswith(("b'", "DATALOSS")) and k != "b'new'" for k in got), str(dict(got))


rig.main(case)
