"""Hashes fill a pool, a memory server is lost, and a small field of each hash is deleted.

Right: deletes go on in a full pool. --control: the whole keys are deleted.
"""

import rig
from connection import Connection, Refused

STRIDE = 100


def check(link: Connection, refused: list[tuple[int, Refused]]) -> Refused:
    """Any other error, a hash that has changed all the same, or a `DEL` that fails too, is a worse bug than this one."""
    for key, reply in refused:
        rig.need(str(reply).startswith(("TRYAGAIN", "OOM")), f"a delete got {reply}")
        rig.need(link("HLEN", key) == 2, "a delete that was refused has changed its hash")
    rig.need(link("DEL", refused[0][0]) == 1, "a whole key could not be deleted either")
    return refused[0][1]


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
            refused = [(n, reply) for n, reply in zip(range(first, count, STRIDE), replies) if isinstance(reply, Refused)]
            if refused:
                return True, f"after {first}% of {count} deletes, {len(refused)} got {check(link, refused)}"
    return False, f"all {count} deletes succeeded"


rig.main(case)
