"""A follower's disk hangs (fsync never returns). One of two nodes is cut from the other two coordinators, so the follower hears the most
nodes. The other node, which reaches everything, restarts.

Right: the node rejoins and serves every key. Control: the disk works.
"""

import rig
from coordinators import gauge, hanging_disks, leader, refused, served_after, took
from rig import need, sleep


def case(control):
    c = rig.Cluster(nodes=2).watch_links()
    hang = hanging_disks(c)
    with c:
        need(not refused(c.nodes[0]), "cannot write")
        follower = c.coordinators[(leader(c) + 1) % 3]
        healthy = [p for p in c.coordinators if p is not follower]
        term = gauge(healthy[0], "hotshard_coordinator_term")
        if not control:
            hang(follower)
        c.cut([c.nodes[1]], healthy)
        sleep(3)
        c.nodes[0].kill()
        c.nodes[0].start()
        back = served_after(c.nodes[0], 15)
        return back is None, f"served {took(back, 15)}; {gauge(healthy[0], 'hotshard_coordinator_term') - term:.0f} elections"


rig.main(case)
