"""One link between two of three stewards is cut for 3 s. Both reach everything else.

Right: neither is evicted, as in 0.1.0. --control: no link is cut.
"""

import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=3, memory="128MiB").watch_links() as c:
        Connection(c.nodes[2]).surely(("SET", f"key:{i}", "v") for i in range(100))
        rig.need(c.wait(lambda s: s["healthy"] and not s["evictions"], 10), "the cluster was not healthy before the cut")
        if not control:
            c.cut([c.nodes[0]], [c.nodes[1]])
        rig.sleep(3)
        evictions = c.status()["evictions"]
    return evictions > 0, f"{evictions} evictions"


rig.main(case)
