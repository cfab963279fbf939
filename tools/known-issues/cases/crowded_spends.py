"""New keys are written until they get OOM, so the pool is at its `Crowded` limit. Then 1,000 budgets take 50,000 spends a second.

The manual says that spends go on in a crowded pool, and that a bulk load cannot stop them. So in the next 45 s no spend
may get OOM, and they must not stop for over 2 s. The control fills the pool only to a half.
"""

import rig
from rig import need, now, sleep
from traffic import Traffic, fill, show


def case(control):
    with rig.Cluster(memory="256MiB") as c:
        fill(c, "budget:", 1000, 15)
        fill(c, "f:", 110_000 if control else 10**6, 1000, until_oom=not control)
        sleep(2)
        show(c, "after the load")
        spends = Traffic(c, "HS.SPEND", c.nodes, "budget:", 1000, connections=6, depth=16, rate=50_000)
        began = now()
        rig.wait(lambda: "OOM" in spends.replies(), 40)
        first, taken = now() - began, spends.replies()["ok"]
        sleep(5)
        stop, replies = spends.longest_stop(began, now()), spends.replies()
        show(c, "at the end")
        if "OOM" in replies:
            return (
                True,
                f"spends got OOM after {first:.0f} s and {taken} spends; in the next 5 s their replies were {spends.replies(began + first)}",
            )
        need(stop > 2 or replies["ok"] > 1_400_000, "the host is too slow for this rate")
        return stop > 2, f"spends stopped for up to {stop:.1f} s, and their replies were {replies}"


rig.main(case)
