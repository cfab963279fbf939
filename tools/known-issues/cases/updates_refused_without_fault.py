"""With no fault, far below saturation and with room in the pool, overwrites are refused whenever the cleaner runs.

4 nodes, and 4 servers of 192 MiB with --bandwidth 20MB. 14,000 values of 10,000 bytes fill 35% of the pool.
Clients overwrite them at a steady 800 a second, a fifth of what the links carry, for 30 s. Cleaning begins after about 9 s.

The right outcome is that no write is refused. --control has servers of 768 MiB, so that nothing is cleaned.
"""

import rig
from flood import Flood, Watch, counter, fill


def case(
    control: bool,
    keys: int = 14_000,
    size: int = 10_000,
    rate: int = 800,
    mode: str = "set",
    link_mb: int = 20,
    nodes: int = 4,
    seconds: int = 30,
) -> tuple[bool, str]:
    with rig.Cluster(nodes=nodes, servers=4, memory="768MiB" if control else "192MiB", server_flags=["--bandwidth", f"{link_mb}MB"]) as c:
        fill(c, keys, size, depth=20)
        rig.sleep(1)
        began = rig.now()
        with Watch(c) as watch:
            flood = Flood(c, c.nodes, mode=mode, keys=keys, size=size, rate=rate, connections=24, seconds=seconds)
            total = flood.counts()
    watch.need_cpu()
    last = watch.statuses[-1]
    rig.need(control or last["segments_cleaned"], "nothing was cleaned")
    rig.need(not last["evictions"], "a node was evicted")
    refused = [flood.counts(began + second, began + second + 1).tryagain for second in range(seconds)]
    moved = counter(last, "relocations")
    print(f"refused in each second: {refused}\n{total}")
    print(
        f"{moved} records were relocated; with those, the links were {2 * (total.ok + moved) * size / seconds / (4e6 * link_mb):.0%} used on average"
    )
    failed, spaces = total.tryagain + total.unknown + total.other, "/".join(sorted({s["space"] for s in watch.statuses}))
    return (
        failed > 0,
        f"{failed} of {failed + total.ok} overwrites failed, up to {max(refused) / rate:.0%} in one second, with space {spaces}",
    )


if __name__ == "__main__":
    rig.main(case)
