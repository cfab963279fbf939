"""EXISTS, TYPE and TTL are asked of long hashes that have each had one HS.HSPEND.

Right: they read only their starts from the pool. --control: they are charged with HINCRBY.
"""

import time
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
        # The writes' own traffic must have ended, and each command must be one that the reader answers.
        time.sleep(1)
        costs = {}
        for command in "EXISTS", "TYPE", "TTL":
            before = carried()
            for key in KEYS:
                client.surely([(command, key)])
            costs[command] = (carried() - before) // len(KEYS)
    return max(costs.values()) > BYTES / 2, f"the commands moved {costs} bytes for a hash of {BYTES}"


rig.main(case)
