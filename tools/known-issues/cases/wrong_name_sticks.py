"""Coordinators are listed by name. Number 0 restarts with an empty folder while the name of number 1 leads, for 2 s, to number 1 of another
cluster. The name is then set right.

Right: number 0 serves soon after. Control: the name is never wrong.
"""

import rig
from coordinators import flag, name_coordinators, on_host, phases, ready, spare, took
from rig import need, now, sleep


def case(control):
    c = rig.Cluster(nodes=1)
    hosts = name_coordinators(c)
    with c:
        other = [spare(c, i, rig.COORDINATOR + 10 + i, "127.0.2.1:7100,127.0.2.2:7100,127.0.2.3:7100") for i in range(3)]
        for i, process in enumerate(other):
            on_host(process, f"127.0.2.{i + 1}", 7100)
            flag(process, "--memory-servers", "127.0.0.1:24350")
            process.start()
        need(ready(other), "the other cluster has no leader")
        sleep(1)
        restarted = c.coordinators[0]
        restarted.kill()
        flag(restarted, "--data", f"{c.folder}/empty")
        if not control:
            hosts.point(coord1="127.0.2.2")
        restarted.start()
        sleep(2)
        hosts.point(coord1="127.0.1.2")
        began = now()
        back = now() - began if ready([restarted], 20) else None
        return back is None, f"with the name set right, number 0 served {took(back, 20)}; phases: {phases(c)}"


rig.main(case)
