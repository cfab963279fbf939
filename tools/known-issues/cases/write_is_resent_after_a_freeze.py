"""A node's host is frozen for 4 s, and later suspended for as long. Its kernel stands still too, so what a client sends is lost.

Right: the writes that the client's kernel sends again, seconds after the thaw, are refused. --control: nothing is lost.
"""

import subprocess

import rig
from clocks import Clocks
from connection import Connection

DEAF = "table inet halted { chain in { type filter hook input priority 0; tcp dport %d drop; }; }"


def case(control: bool) -> tuple[bool, str]:
    c = rig.Cluster(nodes=1, bare=1, coordinators=1, memory="128MiB")
    node, left = c.nodes[1], []
    clocks = Clocks(c, node, freezes=True)
    with c:
        other = Connection(c.nodes[0])
        for key, end_halt in enumerate((clocks.thaw, clocks.wake)):
            client = Connection(node, timeout=60)
            client.surely([("SET", key, 1000)], 60)
            clocks.check()
            subprocess.run(["nft", DEAF % (1 if control else node.redis_port)], check=True)
            clocks.freeze()
            client.send([("SET", key, 1000)])
            rig.sleep(4)
            other.surely([("HS.SPEND", key, 400, "auction")])
            subprocess.run(["nft", "delete table inet halted"], check=True)
            end_halt()
            client.read()
            left += map(int, other.surely([("GET", key)]))
    return left != [600, 600], f"a budget of 600 is {left[0]} after a freeze, and {left[1]} after a suspend"


rig.main(case)
