"""EXISTS is asked of long hashes that have each had one HS.HSPEND.

Right: it reads only their starts from the pool. --control: they are charged with HINCRBY.
"""

from pathlib import Path

import rig
from connection import Connection

KEYS, BYTES = range(100), 200_000


def carried() -> int:
    return next(int(line.split()[1]) for line in Path("/proc/self/net/dev").read_text().splitlines() if line.split()[0] == "lo:")


def case(control: bool) -> tuple[bool, str]:
    with rig.Cluster(nodes=1, bare=1) as c:
        client = Connection(c.nodes[1])
        client.surely(("HSET", key, "total", 100, "creative", "x" * BYTES) for key in KEYS)
        client.surely(("HINCRBY", key, "total", -1) if control else ("HS.HSPEND", key, "auction", "total", 1) for key in KEYS)
        before = carried()
        client.surely(("EXISTS", key) for key in KEYS)
        cost = (carried() - before) // len(KEYS)
    return cost > BYTES / 2, f"EXISTS moved {cost} bytes for a hash of {BYTES}"


rig.main(case)
