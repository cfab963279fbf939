"""Twelve nodes that take shards form a cluster on a pool of about 30 segments, and a key is set.

Right: an empty pool takes it. --control: three nodes do.
"""

import rig
from connection import Connection, Refused


def case(control: bool) -> tuple[bool, str]:
    c = rig.Cluster(nodes=3 if control else 12, memory="96MiB", coordinator_flags=["--expected-keys", 300_000])
    try:
        for process in c.all:
            process.start()
        rig.need(c.wait(lambda s: s["formed"], 60), "the cluster did not form")
        c.wait(lambda s: s["space"] == "Full", 10)
        [reply] = Connection(c.nodes[0]).many([("SET", "key", "value")])
    finally:
        c.__exit__()
    is_refused = isinstance(reply, Refused)
    rig.need(not is_refused or str(reply).startswith("OOM"), f"the put got {reply}")
    return is_refused, f"the first put got {reply}"


rig.main(case)
