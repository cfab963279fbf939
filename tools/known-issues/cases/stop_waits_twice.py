"""A node is asked to stop, while a client has stopped reading with a write behind its reads.

Right: the node waits 10 s for it, and may take 5 s more. --control: there is no write.
"""

import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1, bare=1) as c:
        client = Connection(c.nodes[1])
        client.surely([("SET", "large", "x" * 1_000_000)])
        client.send(140 * [("GET", "large")] + 2 * [("MGET", *100 * ["large"])] + (not control) * [("DEL", "large")])
        rig.sleep(1)
        began = rig.now()
        c.nodes[1].term(60)
        return rig.now() - began > 15, f"the node took {rig.now() - began:.1f} s to stop"


rig.main(case)
