"""No fault. A client with 200 connections sends ten `HSETNX hash f0 1` on each, to one hash of 0.7 MiB with 80,000 fields.

The field exists, so nothing changes. There are three such bursts, through a node without shards.

Right outcome: no eviction. The writes may be refused.
--control: the same bursts on a hash of 100 fields.
"""

from collections import Counter

import rig
from connection import Connection, Refused


def case(control):
    with rig.Cluster(bare=1) as c:
        pool, fields = [Connection(c.nodes[3]) for _ in range(200)], 100 if control else 80_000
        for first in range(0, fields, 4000):
            pool[0].surely([("HSET", "hash", *(word for i in range(first, min(fields, first + 4000)) for word in (f"f{i}", 1)))])
        rig.sleep(1)
        rig.need(c.status().get("evictions") == 0, "a node was evicted before the bursts")
        replies = Counter()
        for _ in range(3):
            for one in pool:
                one.send([("HSETNX", "hash", "f0", 1)] * 10)
            for reply in [one.read() for one in pool for _ in range(10)]:
                replies[reply.split()[0] if isinstance(reply, Refused) else "answered"] += 1
            rig.sleep(2)
        evictions = rig.need(c.wait(bool, 5), "no status")["evictions"]
        return evictions, f"{evictions} evictions of healthy nodes; replies: {dict(replies)}"


rig.main(case)
