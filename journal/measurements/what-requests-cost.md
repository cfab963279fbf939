# What a lookup and a put cost, through every interface

Date: 2027-01-10

**A lookup still takes 2.0 to 2.1 µs at best, against an aim of 1.6, and no change to its code showed.** Frames and wakes take 9 to 11 cores of a quarter-scale cluster at any rate, and the aim allows 10 in all.
Only [the Redis port](../design/redis/a-busy-port-runs-its-node.md) got cheaper.

Runs are of plain release builds on 32 AMD EPYC vCPUs, for 2 s each, and single unless several figures are given. No answer was wrong. Quarter scale had 4M keys, and such a small pool cleans in bursts.

## Width

This is commit b1f02f31. The vCPUs waited under 1 s for the host in each group of runs. A cell has the rate, then the auctions' and the updates' p99 in ms. Bold marks a pass.

| Quarter scale | hotshard | Valkey, with 15 primaries |
|---|---|---|
| `auction` | 4M: 8.1, 19. 6M: 46, 196 | **4M: 1.5, 4.9.** 6M: 78% completed |
| From tokio tasks | **3M: 1.97, 6.9.** 4M: 5.4, 17. 5M: 7.1, 22 | |
| Through the Redis port | 3M: 2.9, 14. 4M: 7.7, 39. 6M: 11, 2,490 | |
| Batches of 300 | 4M: 2.06, 8.2. 6M: 3.1, 12 | |
| About half the features absent | **4M: 1.45, 6.4.** 6M: 79, 130 | |
| `storm` | 4M: 2.14, 9.2. 6M: 28, 53 | |
| `hot-counter`, with 1M keys | **1M: 0.99, 9.8.** 2M: 1.3, 15 | **0.2M: 1.7, 5.1.** 0.5M: 16, 198 |
| `ycsb-a` | **0.5M: 1.3, 7.8.** 1M: 1.7, 28. 1.5M: 4.2, 112 | **0.5M: 0.96, 4.8.** 1M: 2.8, 328 |
| `ycsb-c` | **5M: 1.4.** 10M: 97% completed | **2M: 0.95.** 5M: 94% completed |
| `auction-ids` | **3M: 1.5, 6.1.** 5M: 7.7, 25 | It gave no report. |
| `auction-hashes` | **3M: 1.4, 6.1.** 5M: 3.0, 12 | 1M: 1.7, 3.9, and still failed. 2M: 2.4, 5.0. 3M: 89% completed |
| `rewrite` | **2M: 1.35, 6.2.** 4M: 1.9, 10.8 | 2M: 4.4, 11. 4M: 6.7, 46 |

| Full shape, with 6M keys | |
|---|---|
| `auction` | **4M: 8.3, 27. 5M: 6.8, 32. 6M: 8.6, 37** |
| `storm` | **4M: 5.5, 28. 5M: 7.9, 39** |
| From tokio tasks | 3M: 10.8, 33. 4M: 13, 42 |
| Through the Redis port | **4M: 3.6, 15.** 6M: 174, 224. In a later sitting 5M passed once in two runs. |

The port's 2,490 ms was [a bug](../bugs/redis/live-writes-taken-for-bulk.md#a-client-that-is-fast-from-its-start). Tasks still pass under half of a pipeline's rate at full shape, for [the known reasons](../design/lookups/what-a-call-costs.md).

On a busy Xeon, `EXISTS`, `TYPE` and `TTL` of a hash of 200 KB with ids took under 1,500 bytes each. Beside a hot hash of 110 KB that changes 200 times a second, the servers sent 28 MB/s, so [its readers share their reads](../design/lookups/shared-reads.md). But 2.1% of the other keys' auctions failed there, on cores that were never idle.

## What the cores do

The whole cluster took 10.9 cores for `hot-counter` at 0.5M, 9.0 for `rewrite` at 2M, 11.2 and 12.4 for `ycsb-c` at 2M and 5M, and 11.4 for `auction` at 4M. Rounds fill the time that requests leave.
At 5M and 6M, where readers detach, it took 15 to 18. With one thread and a period of 600 µs, 5M took 10.1 to 10.6, with a p99 of 3.7 to 4.6 ms.

On a busy Xeon, no line of the store's own source has 1% of the samples. Prefetches have about a sixth of the bidders' samples outside the kernel, in dozens of places. We take that to mean that misses already overlap as far as the processor allows, but the machine has no counters to show it.

## Changes that did not show

- A round's reads are encoded once, where they were listed, made into verbs and then encoded. A detached reader passes its member's frames on as they are.
- A lookup goes to the node's thread in 48 bytes, and no longer in 192.
- A bucket or a page that a steward fetches is built in one pass, in room that is made once.
- Tables of jobs prefetch 12 places ahead and not 4, and a publication prefetches its replies.

By the profile they were worth 4 to 5% of a node together. They were not timed apart. Commit ff730615 has them, and its `trials.sh` ran it in turn with 44564b60.

| Nodes' cores, with one thread and a period of 600 µs | Before | After |
|---|---|---|
| `auction` at 5M, with 0.6 to 0.9 relocations for an update | 8.01, 7.67, 7.91 | 7.97, 7.94, 7.66 |
| From tokio tasks at 4M | 12.4 | 12.6 |
| `ycsb-a` at 1M | 8.3 | 9.0, in a run whose updates' p99 was 143 ms against 44 |

They were kept, since each does less work than what it replaced. We guess that the stalls which they removed moved to the next load.

We did not build a denser table of the copies' marks, since a line of it would still be evicted between two uses. Nor do answers point into replies, which by the profile would spare 2% and hold each reply until its last batch is dropped.

## A put beside its floor

Four bidders sent uniform puts of 375 bytes to four separate stewards, with a period of 2 ms, on 44564b60. Figures are µs for each further operation, from 200,000 to 800,000 a second. The floors are estimates.

| | Origin, with the generator | Steward | Both servers |
|---|---|---|---|
| A put | 0.85 | 1.8 | 0.43 |
| Its floor | 0.2 | 0.45 | 0.25 |
| A relocation, at 1.37 for each of 600,000 puts | | 1.1 | 0.5 |
| Its floor | | 0.3 | 0.3 |

So cleaning cost a steward 1.5 µs for each put in that pool, where the aim is 1. A steward copies a value four times, from its link to its inbox, to a batch and to two frames. It also meets the slot three times: to log, to write back and to publish.

## What holds `ycsb-a`

With values of 128 bytes, a fifth of the data holds only half of the index, and none of the cleaner's lists. So each pass of the cleaner reads the pooled tables whole, at 13,000 to 26,000 pages a second. These are ff730615 at 1M.

| Change | Auctions' p99 | Updates' p50, p99 |
|---|---|---|
| None | 1.9 | 8.6, 35 |
| `--least-changes 1000000000`, which keeps one thread | 21 | 10.2, 84 |
| `--policy static` | 4.2 | 7.1, 41 |
| `--node-memory 60MB`, which owns all shards and walks none | 3.3 | 5.6, 17 |
| `--memory 4GiB`, so that nothing is cleaned | **1.15** | **5.7, 9.8** |

**Bursts of cleaning fail it, and the cost of a put does not.** [Spreading a pass more evenly](../design/space/evener-passes.md) did not help.
