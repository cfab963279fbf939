"""Frequency caps fill a pool, a memory server is lost, and half of the caps are deleted to make room.

Right: deletes go on in a full pool. --control: the keys have no ids.
"""

import rig
from connection import Connection, Refused

PATIENCE = 10


def key(number: int) -> str:
    """Long names fill the pool sooner."""
    return f"cap:{'x' * 400}:{number}"


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(memory="256MiB", node_flags=["--remember-ids", 300]) as c:
        link = Connection(c.nodes[0], timeout=60)
        count = link.fill(lambda n: ("SET", key(n), "1" * 54) if control else ("HS.INCRBY", key(n), 1, "auction"), step=500)
        c.servers[0].kill()
        rig.need(rig.wait(lambda: c.admin("remove", c.servers[0].address).returncode == 0, 30), "the dead server was not removed")
        c.wait(lambda s: s["space"] == "Full", 10)
        for first in range(0, count, 500):
            deletes, end = [("DEL", key(n)) for n in range(first, first + 500, 2)], rig.now() + PATIENCE
            while deletes := [delete for delete, reply in zip(deletes, link.many(deletes)) if isinstance(reply, Refused)]:
                if rig.now() > end:
                    return True, f"after {first // 2} of {count // 2} deletes, {len(deletes)} were refused for {PATIENCE} s"
    return False, f"all {count // 2} deletes succeeded"


rig.main(case)
