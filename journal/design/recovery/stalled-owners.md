# Short deadlines while an owner is down

Date: 2027-01-06

**The problem.** `node-down` was late once, on 75a44db: its replies had a p99 of 10.76 ms against a deadline of 10. While an owner is dead or paused, nearly every batch of 20
keys has one of its keys, so nearly every batch waited the full 9 ms and left 1 ms for three wake-ups: the node's timer, the Redis thread and the client.

Timers showed that the node itself was late by a median of 21 µs and a p99 of 0.1 ms, and the reply by 0.14 ms in all. But the four clients of a node wait together, and a window has
only 338 batches. So one stall of a millisecond, anywhere, is the p99. The wait was useless too: a bidder spent its whole auction on keys that could not come for 400 ms.

| Option | Verdict |
|---|---|
| Close the batch 2 ms early | Not built. It takes time from every healthy batch, and stalls of 2.4 and 7.7 ms are common on this VM. |
| Give up as soon as the link is closed | Not built. It misses a paused or cut-off owner. |
| **Give up on an owner that has been silent for 20 ms plus twice the deadline** | Chosen. A healthy peer may hold a confirmation for 20 ms, and a stall that has lasted that long will probably outlast the deadline. |

The node looks for silent members every 5 ms, so a healthy batch pays one comparison. Deadlines over 90 ms still wait, since they may outlast a failover.

Both ran at once with the same seeds, on separate cores. Each run has two windows of 400 ms, and times are in ms.

| Cores for a cluster | Code | Windows | Median batch | Worst window's p99 | Batches over 10 ms | Median share of keys late |
|---|---|---|---|---|---|---|
| 8 | Before | 48 | 9.14 | 9.40 | 2 of 16,214 | 23.3% |
| 8 | After | 48 | 0.21 | 9.20 | 0 of 40,087 | 23.8% |
| 3 | Before | 24 | 9.13 | **10.18** | 10 of 8,078 | 23.6% |
| 3 | After | 24 | 0.29 | 9.24 | 0 of 19,686 | 23.9% |

The cost is the lookups that begin in the last 9 ms of a stall, which used to be answered. The first 40 ms of a stall still wait, so a long enough hiccup then can still make the scenario late.
