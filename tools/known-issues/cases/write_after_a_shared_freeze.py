"""A node and one or two memory servers are frozen with their clocks while the coordinators restart. At the thaw, packets to
the other servers are lost for 0.5 s.

Right: the writes that were sent to the node at the start are refused. --control: no server is frozen.
"""

import subprocess

import rig
from clocks import Clocks
from connection import Connection

KEYS = [f"budget:{n}" for n in range(8)]
FROZEN = 4242  # the node's group
CUT = f"table ip cut {{ chain out {{ type filter hook output priority 0; meta skgid {FROZEN} tcp dport %s drop; }}; }}"


def with_frozen(servers):
    c = rig.Cluster(nodes=2, bare=1, memory="128MiB")
    node = c.nodes[2]
    node.wrapper = ["setpriv", f"--regid={FROZEN}", "--keep-groups"]
    frozen = [Clocks(c, it, freezes=True) for it in [node, *c.servers[:servers]]]
    with c:
        other, clients = Connection(c.nodes[0]), [Connection(node) for _ in KEYS]
        for client, key in zip(clients, KEYS, strict=True):
            client.surely([("SET", key, 1000)])
        rig.sleep(2.5)
        for clocks in frozen:
            clocks.check()
            clocks.freeze()
        for client, key in zip(clients, KEYS, strict=True):
            client.send([("GET", key), ("SET", key, 1000)] * 8)
        for coordinator in c.coordinators:
            coordinator.term()
            coordinator.start()
            rig.sleep(1.2)
        # No write can commit on one server.
        spent = 400 if servers < 2 else 0
        other.surely([("HS.SPEND", key, spent, "auction") for key in KEYS if spent])
        subprocess.run(["nft", CUT % f"{rig.SERVER + max(1, servers)}-{rig.SERVER + 2}"], check=True)
        for clocks in reversed(frozen):
            clocks.thaw()
        rig.sleep(0.5)
        subprocess.run(["nft", "delete table ip cut"], check=True)
        applied = sum([client.read() for _ in range(16)].count("OK") for client in clients)
        left = other.surely([("GET", key) for key in KEYS])
    wrong = sum(value != b"%d" % (1000 - spent) for value in left)
    return applied + wrong > 0, f"{applied} of 64 old SETs applied, and {wrong} of 8 spends are undone"


def case(control):
    return max(with_frozen(servers) for servers in ([0] if control else [1, 2]))


rig.main(case)
