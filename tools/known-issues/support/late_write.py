"""A write that reaches a node while the node stands still."""

import rig
from clocks import Clocks
from connection import Connection


def late_write(end_pause) -> tuple[bool, str]:
    """Whether the write undoes a later spend. The commands before it keep it back until the node has joined again."""
    c = rig.Cluster(nodes=1, bare=1, coordinators=1, memory="128MiB")
    clocks = Clocks(c, c.nodes[1], freezes=True)
    with c:
        other, client = map(Connection, c.nodes)
        client.surely([("SET", "budget", 1000)])
        clocks.check()
        clocks.freeze()
        commands = [("GET", "budget"), ("SET", "budget", 1000)] * 8
        client.send(commands)
        rig.sleep(3)
        other.surely([("HS.SPEND", "budget", 400, "auction")])
        end_pause(clocks)
        replies = [client.read() for _ in commands]
        [left] = other.surely([("GET", "budget")])
    return left != b"600", f"{replies.count('OK')} of 8 SETs applied over 3 s late, and a budget of 600 is {left}"
