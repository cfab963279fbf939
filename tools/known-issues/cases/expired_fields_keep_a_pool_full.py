"""A pool that is full of hashes loses one of three servers. A small field of each hash expires, and then one with 99% of its bytes.

Right: the pool takes puts again within 30 s. --control: the whole key expires in place of the large field.
"""

import time

import rig
from connection import Connection

# The seconds until the large fields expire. The pool must be full by then, so a slow machine starts over with more.
SPANS = (35, 140)


def expire_after(seconds: int, control: bool) -> tuple[bool, str] | None:
    """The verdict, or None if the pool did not fill in time."""
    with rig.Cluster(nodes=2, servers=3, coordinators=1, memory="256MiB", shards=8) as c:
        client, due, count = Connection(c.nodes[0], timeout=60), int(time.time() * 1000) + seconds * 1000, 0

        def make(key: int) -> list[tuple]:
            expiry = ("PEXPIREAT", key, due) if control else ("HPEXPIREAT", key, due, "FIELDS", 1, "big")
            small = ("HSETEX", key, "PXAT", due - 3000 - key * 2741 % 7000, "FIELDS", 1, "small", 1)
            return [("MULTI",), ("HSET", key, "lasting", 1, "big", "x" * 4000), expiry, small, ("EXEC",)]

        while "OOM" not in str(client.many(it for key in range(count, count + 100) for it in make(key))):
            count += 100
            if time.time() >= due / 1000:
                print(f"the pool was not full after {seconds} s and {count} hashes")
                return None
        c.servers[2].kill()
        rig.sleep(1.5)
        rig.need(rig.wait(lambda: c.admin("remove", c.servers[2].address).returncode == 0, 30), "the dead server was not removed")
        rig.sleep(max(0, due / 1000 - time.time()))
        is_taken = rig.wait(lambda: client("SET", "new", 1) == "OK", 30, 1)
    return not is_taken, f"a put was {'taken' if is_taken else 'refused for 30 s'} after {count} large fields had expired"


def case(control: bool) -> tuple[bool, str]:
    for seconds in SPANS:
        if verdict := expire_after(seconds, control):
            return verdict
    raise rig.Setup("the pool never gave OOM")


rig.main(case)
