"""Two faults that overlap stall a shard for just over 2 s on an idle cluster, though each alone takes 1 s.

4 nodes and 4 servers. Node 0 is cut from the memory servers. 1 s later, just before its shards are dealt out, node 1 is cut from
the other nodes. Nodes 2 and 3, every server and every coordinator reach one another throughout. 48 clients of nodes 2 and 3 each
set and get one key. There are up to 3 rounds.

The right outcome is that no key goes unserved for over 2 s. --control makes the same cuts 4 s apart.
"""

from collections.abc import Callable, Sequence

import rig
from flood import Flood, Watch

Step = Callable[[rig.Cluster], object]
STEPS: Sequence[Step] = (lambda c: c.cut([c.nodes[0]], c.servers), lambda c: c.cut([c.nodes[1]], c.nodes))


def once(steps: Sequence[Step], apart: float, nodes: int) -> tuple[float, int]:
    with rig.Cluster(nodes=nodes, servers=4, memory="128MiB").watch_links() as c, Watch(c) as watch:
        rig.sleep(2)
        probes = Flood(c, c.nodes[-2:], mode="probe", connections=48, seconds=int(apart * (len(steps) - 1)) + 6)
        rig.sleep(1)
        began = rig.now()
        for i, step in enumerate(steps):
            rig.sleep(max(0, began + i * apart - rig.now()))
            step(c)
        counts, (start, end) = probes.counts(), max(probes.gaps(), key=lambda gap: gap[1] - gap[0], default=(0, 0))
        c.heal()
    watch.need_cpu()
    rig.need(end > start, "the faults stalled nothing")
    print(f"the longest stall was from {start - began:.2f} to {end - began:.2f} s after the first fault; {counts}")
    return end - start, counts.unknown


def case(control: bool, steps: Sequence[Step] = STEPS, apart: float = 1.0, nodes: int = 4) -> tuple[bool, str]:
    for attempt in range(1, 4):
        stall, unknown = once(steps, 4 if control else apart, nodes)
        if showed := stall > 2.1 or unknown > 0:
            break
    return showed, f"round {attempt}: a key was not served for {stall:.2f} s, and untouched nodes answered UNKNOWN {unknown} times"


if __name__ == "__main__":
    rig.main(case)
