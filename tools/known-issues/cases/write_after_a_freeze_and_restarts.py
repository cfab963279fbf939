"""A node is frozen with all its clocks, and every coordinator restarts meanwhile, so that none can show the freeze.

Right: the writes that were sent to it at the start are refused. --control: no coordinator restarts.
"""

import rig
from clocks import Clocks
from connection import Connection

KEYS = [f"budget:{n}" for n in range(8)]


def case(control: bool) -> tuple[bool, str]:
    c = rig.Cluster(nodes=1, bare=1, memory="128MiB")
    clocks = Clocks(c, c.nodes[1], freezes=True)
    with c:
        other, clients = Connection(c.nodes[0]), [Connection(c.nodes[1]) for _ in KEYS]
        for client, key in zip(clients, KEYS, strict=True):
            client.surely([("SET", key, 1000)])
        rig.sleep(2.5)
        clocks.check()
        clocks.freeze()
        for client, key in zip(clients, KEYS, strict=True):
            client.send([("GET", key), ("SET", key, 1000)] * 8)
        for coordinator in c.coordinators:
            if not control:
                coordinator.term()
                coordinator.start()
            rig.sleep(2)
        other.surely([("HS.SPEND", key, 400, "auction") for key in KEYS])
        clocks.thaw()
        applied = sum([client.read() for _ in range(16)].count("OK") for client in clients)
        left = other.surely([("GET", key) for key in KEYS])
    return left != [b"600"] * len(KEYS), f"{applied} of 64 SETs applied over 6 s late, and {left.count(b'1000')} of 8 spends are undone"


rig.main(case)
