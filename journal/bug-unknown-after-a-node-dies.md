# Other nodes' writes end as UNKNOWN when a node dies (open)

Date: 2027-01-07

A tester of histories and overload killed a node and a server under more load than links of 20 MB/s carry, and 50 to 337 writes of the other nodes ended as `UNKNOWN`.
A tester of the library got the same with no overload, for writes with deadlines of 500 ms (`tools/known-issues/cases/short_writes_unknown_when_a_node_dies.py`).

## The second wave

The double failure had a second wave, from 3 s after the kill, when repair began. It did not show with [upkeep kept within the links](bug-upkeep-fills-slow-links.md)
and [a trial of other changes](bug-overload-marks-servers-down.md), which are not in the code. The first was not tried alone. Side by side, clients that retry were all through after 2.6 s and not 8.5 s, and 26,724 writes succeeded and not 6,725.

## What is left

A write that the dead steward had is settled only when its recovery is done (`origin/orphans.rs`). It ends as `UNKNOWN` if its deadline comes first. No fix was tried for either case.

**Under load**, about 280 writes end so, all sent from 0.7 s before the kill until the kill. The node is evicted after about 0.5 s, and its shards are in recovery until 2.0 to 2.2 s, as before.
The recovery reads each open segment from its start, from one server, 256 KiB at a time (`recovery/read.rs`, `log_reader/replica.rs`). A segment of 16 MiB takes 0.8 s on an idle link of 20 MB/s,
and the oldest writes have about 0.6 s left at the eviction. So making clients' reads give way cannot be enough. Either of these should be:

- The steward publishes with its trim mark where the first untrimmed batch of each open segment begins, and the recovery reads from there. The checks for damaged and wiped batches must then hold without the earlier part.
- A steward closes a segment once it holds what its links carry in about 100 ms. That changes no format, but wastes space on slow links.

**With short deadlines**, `LEAST_WRITE_TIME` equals the lease, so the deadline always comes before the eviction. The answer cannot be known by then. A write that its steward has not answered would have to be
allowed to outlast its deadline, up to `REQUEST_LIMIT`, while its limit stays where it is. That changes when `submit_by` returns. The steward's log must also keep its reply for that long, and the library's
own timer (`client/src/give_up.rs`) must allow for it.
