"""Patched hashes fill a pool, which loses one of three servers. A field with 45% of each hash expires, and so do the keys
that were stored between the patches. So the patches are moved before their bases. Then the server comes back.

Right: new keys get at least two thirds of the fields' room. --control: no keys lie between the patches.
"""

import time

import rig
from connection import Connection

HASHES, KEPT, GONE = 4600, 11_000, 9000
# The seconds until the fields expire. The pool must be full by then, so a slow machine starts over with more.
SPANS = (20, 100)


def expire_after(seconds: int, control: bool) -> tuple[bool, str] | None:
    """The verdict, or None if the pool did not fill in time."""
    with rig.Cluster(nodes=1, servers=3, coordinators=1, memory="128MiB", shards=16) as c:
        link, due = Connection(c.nodes[0], timeout=60), int(time.time() * 1000) + seconds * 1000

        def fill(prefix: str) -> int:
            sent = link.fill(lambda n: ("SET", f"{prefix}:{n}", "x" * GONE), step=50)
            return sum(link.surely(("EXISTS", f"{prefix}:{n}") for n in range(sent)))

        for n in range(HASHES):
            link.surely([("HSET", n, "kept", "k" * KEPT, "gone", "g" * GONE)])
        for n in range(HASHES):
            link.surely(
                [("HPEXPIREAT", n, due, "FIELDS", 1, "gone"), ("PING",) if control else ("SET", f"other:{n}", "z" * 700, "PXAT", due)]
            )
        fill("first")
        lost = c.servers[0]
        lost.kill()
        rig.need(rig.wait(lambda: c.admin("remove", lost.address).returncode == 0, 30), "the dead server was not removed")
        if time.time() >= due / 1000 - 3:
            return None
        rig.sleep(due / 1000 - time.time())
        rig.need(c.wait(lambda s: s["healthy"], 60), "the pool stayed full")
        lost.start()
        rig.need(rig.wait(lambda: c.admin("add", lost.address).returncode == 0, 30), "the server was not added")
        taken = 0
        for nth in range(15):
            rig.sleep(1)
            taken += fill(f"new{nth}")
            if taken >= HASHES * 2 / 3:
                break
    return taken < HASHES * 2 / 3, f"{HASHES} fields expired, and {taken} keys of their size were taken"


def case(control: bool) -> tuple[bool, str]:
    for seconds in SPANS:
        if verdict := expire_after(seconds, control):
            return verdict
    raise rig.Setup("the pool was not full in time")


rig.main(case)
