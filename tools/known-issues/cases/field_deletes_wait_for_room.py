"""Hashes fill a pool, a memory server is lost, and a small field of each hash is deleted.

Right: deletes go on in a full pool. --control: the whole keys are deleted.
"""

import rig
from connection import Connection, Refused

STRIDE = 100


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(memory="128MiB") as c:
        link = Connection(c.nodes[0], timeout=60)
        count = link.fill(lambda n: ("HSET", n, "kept", "x" * 10_000, "gone", 1), step=STRIDE)
        c.servers[0].kill()
        rig.need(rig.wait(lambda: c.admin("remove", c.servers[0].address).returncode == 0, 30), "the dead server was not removed")
        c.wait(lambda s: s["space"] == "Full", 30)
        # They are spread over the segments, so that none is worth cleaning soon.
        for first in range(STRIDE):
            replies = link.many(("DEL", n) if control else ("HDEL", n, "gone") for n in range(first, count, STRIDE))
            if refused := [reply for reply in replies if isinstance(reply, Refused)]:
                return True, f"after {first}% of {count} deletes, {len(refused)} got {refused[0]}"
    return False, f"all {count} deletes succeeded"


rig.main(case)
