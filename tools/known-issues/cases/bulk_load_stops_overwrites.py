"""Six connections pipeline new values of 1 MB for 3 s, which is more than the pool holds. No process fails.

Another client overwrites 1,000 small keys, 2,000 times a second. The manual says that the load gets OOM, and that
overwrites go on. So none of them may get OOM, during the load or in the 5 s after it. Whether the load overshoots
is a matter of timing, so up to 8 clusters are tried. The control's load fits.
"""

import rig
from rig import need, now, sleep
from traffic import Traffic, fill, show, tries


def attempt(control):
    with rig.Cluster(memory="256MiB") as c:
        fill(c, "k:", 1000, 100)
        overwrites = Traffic(c, "SET", c.nodes, "k:", 1000, 100, connections=3, depth=4, rate=2000)
        sleep(0.5)
        began = now()
        if control:
            fill(c, "f:", 150, 10**6)
        else:
            load = Traffic(c, "SET", c.nodes, "f:", 10**9, 10**6, connections=6, depth=64, seconds=3).wait().replies()
            need("OOM" in load, f"the load did not fill the pool: {load}")
        sleep(5)
        stop, replies = overwrites.longest_stop(began, now()), overwrites.replies(began)
        space = show(c, "at the end")["space"]
        return (
            "OOM" in replies or stop > 2,
            f"overwrites stopped for up to {stop:.1f} s, their replies were {replies}, and the pool ended as {space}",
        )


rig.main(tries(8, attempt))
