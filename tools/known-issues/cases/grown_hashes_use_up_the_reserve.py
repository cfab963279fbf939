"""Short hashes each get one long field. The keys that were stored between them are deleted, so their first segment is cleaned.

Right: writes go on, since half of the pool is live. --control: the hashes have that field from the start.
"""

import random

import rig
from connection import Connection, Refused

HASHES = 6500
SHORT, LONG = ("name", "x" * 100, "budget", 1000), ("list", "y" * 20_000)


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1, servers=2, coordinators=1, memory="256MiB", shards=16) as c:
        link = Connection(c.nodes[0], timeout=60)
        first = SHORT + LONG if control else SHORT
        link.surely(write for n in range(HASHES) for write in (("HSET", n, *first), ("SET", f"other:{n}", "z" * 400)))
        order = random.Random(0).sample(range(HASHES), HASHES)
        for at in range(0, 0 if control else HASHES, 100):
            link.surely(("HSET", n, *LONG) for n in order[at : at + 100])
        link.surely(("DEL", f"other:{n}") for n in range(HASHES))

        def stores() -> bool:
            return not any(isinstance(reply, Refused) for reply in link.many(("SET", f"hot:{n}", "z" * 20_000) for n in range(100)))

        for nth in range(100):
            if not rig.wait(stores, 30):
                return True, f"after {nth * 2} MB, puts were refused for 30 s, and a delete got {link('DEL', 0)}"
            rig.sleep(0.05)
    return False, "200 MB of puts were stored"


rig.main(case)
