"""One batch of large values holds up every read of a record of 4 KiB or more until it ends.

A bidder reads 400 values of 1 MiB in one `get_many`. Meanwhile another of its threads reads profiles of 5,000 bytes, one at a time.
This is done five times, and the figure is the median of the longest waits for a profile.

Right: a profile takes a few ms. The bug shows if it waits over 100 ms and over half of the batch's time.
In the control the profiles have 3,000 bytes.
"""

import caller
import rig


def case(control):
    with rig.Cluster(nodes=3, servers=3, memory="768MiB") as c:
        end = caller.Caller(c, "large-batch", large=400, bytes=3000 if control else 5000).read()
        showed = end["longest_ms"] > max(100, end["batch_ms"] / 2)
        return showed, f"a profile waited {end['longest_ms']} ms beside a batch that took {end['batch_ms']} ms"


rig.main(case)
