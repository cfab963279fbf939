"""With no fault, an overload of the processors gets healthy nodes evicted, and writes end as UNKNOWN.

8 stewards and everything else share 2 cores, and clients send small values in deep pipelines for 10 s.
The right outcome is no UNKNOWN and no eviction. Any number of refusals is fine, if some writes succeed.
--control offers the same commands at a rate that fits.
"""

import os

import rig
from flood import Flood, Watch, fill


def case(control: bool) -> tuple[bool, str]:
    cluster, data = rig.Cluster(nodes=8, servers=4), {"keys": 200_000, "size": 100}
    for process in cluster.all:
        process.wrapper = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))]
    floods = [{"mode": "set", "connections": 400, "depth": 1000}, {"mode": "mget", "connections": 200, "depth": 50}]
    if control:
        floods = [{**flood, "connections": 8, "depth": 1, "rate": 1000} for flood in floods]
    with cluster as c:
        fill(c, **data, connections=2, depth=200)
        rig.need(c.wait(lambda s: s["healthy"] and not s["evictions"], 10), "the cluster was not healthy before the load")
        with Watch(c) as watch:
            running = [Flood(c, c.nodes, seconds=10, **data, **flood) for flood in floods]
            writes, _ = [flood.counts() for flood in running]
    evictions = watch.statuses[-1]["evictions"]
    return bool(writes.unknown or evictions or not writes.ok), f"{writes.unknown} UNKNOWN beside {writes.ok} OK, and {evictions} evictions"


rig.main(case)
