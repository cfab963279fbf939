"""Under a light load, a node restarts, and 2 s later one of two memory servers does. Every 3 s another node loses its link
to the leader for 0.6 s, so the lead changes hands.

Right: every segment has two replicas again within 40 s. Control: the link is sound.
"""

import itertools

import rig
from mtu import Load


def leader(c):
    leading = [one["address"] for one in c.status().get("coordinators", []) if (one.get("health") or {}).get("leading")]
    return [p for p in c.coordinators if p.address in leading]


def case(control):
    with rig.Cluster(servers=2, memory="384MiB").watch_links() as c:
        Load(c.nodes[:1], 2000)
        leaders = []

        def flap():
            leaders.append(leader(c))
            if not control and leaders[-1]:
                c.cut([c.nodes[2]], leaders[-1])
            rig.sleep(0.6)
            c.heal()

        rig.sleep(2)
        c.nodes[1].kill()
        c.nodes[1].start()
        rig.sleep(1.5)
        flap()
        c.servers[0].kill()
        began = rig.now()
        c.servers[0].start()
        rig.need(c.wait(lambda s: s["under_replicated"], 3), "nothing was short of a replica")
        while not (whole := c.wait(lambda s: s["healthy"] and not s["under_replicated"], 2.2)) and rig.now() < began + 40:
            flap()
        short, took = c.status().get("under_replicated"), rig.now() - began
        changes = sum(a != b for a, b in itertools.pairwise(leaders))
        if whole:
            return False, f"repaired in {took:.0f} s, with {changes} changes of leader"
        c.wait(lambda s: not s["under_replicated"], 20)
        return (
            True,
            f"{short} segments or tables had one replica after {took:.0f} s and {changes} changes of leader; repaired {rig.now() - began - took:.0f} s after the last",
        )


rig.main(case)
