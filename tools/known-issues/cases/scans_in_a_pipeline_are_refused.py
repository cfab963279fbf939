"""A pipeline has an HSET and four HSCANs with MATCH of one long hash, a hundred times over, on an idle cluster.

Right: all are answered. --control: they are sent five at a time.
"""

import rig
from connection import Connection, Refused


def case(control):
    with rig.Cluster(nodes=1, shards=4, memory="256MiB") as c:
        link = Connection(c.nodes[0])
        for first in range(0, 90_000, 5000):
            link.surely([("HSET", "h", *[word for it in range(first, first + 5000) for word in (f"s:{it:06}", 1)])])
        rounds = [[("HSET", "h", "seen", it), *[("HSCAN", "h", 0, "MATCH", f"*:{it:05}{nth}*") for nth in range(4)]] for it in range(100)]
        pipelines = rounds if control else [[command for it in rounds for command in it]]
        refused = sum(isinstance(reply, Refused) for pipeline in pipelines for reply in link.many(pipeline))
        return refused, f"{refused} of 500 commands were refused"


rig.main(case)
