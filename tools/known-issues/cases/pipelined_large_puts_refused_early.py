"""Large puts in a pipeline do not wait for their turn if `within` is under 1.5 s, and are refused at once.

With no fault, a bidder flushes 400 puts of 1 MiB, each with `within` of 1.4 s. The best of up to three runs counts.

Right: none gets TryAgain in the first 250 ms. In the control `within` is 2 s.
"""

import caller
import rig


def case(control):
    for _ in range(3):
        with rig.Cluster(nodes=3, servers=3, memory="768MiB") as c:
            end = caller.Caller(c, "large-puts", puts=400, bytes=1 << 20, within=2000 if control else 1400).read()
        if not end["refused_within_250ms"]:
            break
    return end["refused_within_250ms"] > 0, f"{end['refused_within_250ms']} of 400 puts were refused within 250 ms, and {end['ok']} applied"


rig.main(case)
