"""A transaction has 3,400 charges of three fields.

Right: it runs, being far within 10,000 commands and 1.25 MiB. --control: there are 3,300 charges.
"""

import rig
from connection import Connection


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1) as c:
        client = Connection(c.nodes[0])
        client.surely([("HSET", "campaign", "a", 9999, "b", 9999, "c", 9999)])
        charges = [("HS.HSPEND", "campaign", n, "a", 1, "b", 1, "c", 1) for n in range(3300 if control else 3400)]
        reply = str(client.many([("MULTI",), *charges, ("EXEC",)])[-1])
    return reply.startswith("ERR"), reply[:80]


rig.main(case)
