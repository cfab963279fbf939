"""With no fault, a burst of reads of one large value stalls the caller's own node until it is evicted.

One key holds 1 MiB and is hot at its steward, since another node has read it. A bidder that has no copy of it flushes
3,000 lookups of that key in one pipeline. Another thread reads a small key all the while. It takes up to 3 GiB.

Right: the excess waits or gets TryAgain, small reads wait under 400 ms (it should be far less), and nobody is evicted.
The control sends the same lookups 10 at a time.
"""

import caller
import rig


def case(control):
    with rig.Cluster(nodes=3, servers=3) as c:
        program = caller.Caller(c, "get-burst", keys=1, bytes=1 << 20, gets=3000, window=10 if control else 3000)
        program.read()
        caller.heat(c.nodes[0], ["model:0"])
        end = program.go().read()
        return end["rejoins"] or end[
            "small_read_ms"
        ] > 400, f"a small read waited {end['small_read_ms']} ms; the bidder was evicted {end['rejoins']} times"


rig.main(case)
