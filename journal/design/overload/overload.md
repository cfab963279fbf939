# Overload

Date: 2027-01-05

## The problem

The scenario `overload` evicted healthy nodes, got a healthy memory server marked down, and stretched a
pipeline to 2.12 s. On VMs with full links, nodes were evicted and lookups took 4.8 verbs each.
[Overload](../../../docs/internals/architecture.md#overload) describes what bounds each queue now.

All runs here were on a 32-vCPU EPYC VM. The scenarios were pinned to 2 to 8 cores while others were busy.

| Cause | How it was known |
|---|---|
| A steward could have 64 MiB of appends on links that carry 20 MB/s. Barriers and heartbeats waited behind them. | 6d427be ended 43,566 and 45,870 writes as `UNKNOWN` on 2 and 8 cores, and a pipeline took 2,374 ms on 2. Neither run evicted a node. |
| A lookup that ended at its deadline freed its place in the origin's window, but its read stayed on the link. Nothing bounded those, and hedges copied them from link to link. | From reading the code. `overload-reads` was written to force it: on 6d427be it gave 69M hedges, 4 evictions and a node of 1.2 GiB, and the cluster had not recovered 30 s after the load ended. |
| A node renewed its lease only at the start of a lap, and a lap over 52 full links has 13 turns that each read all of them. | From reading the code. It may explain the evictions during a bulk load on VMs. It was not reproduced. |

The pipeline's 2.12 s had been blamed on how the Redis port counts time in the socket, and two changes
went there. That code is untouched now. Its commands were late because each waited out its whole deadline.

## Options

| Option | Verdict |
|---|---|
| More patience for barriers, or a second link for heartbeats | Not built. A barrier must wait for the writes themselves, and the queue would still be seconds long. |
| A fixed number of bytes in flight | Not built. What 20 MB/s carries in 50 ms would throttle a fast link that has any delay. |
| A window at the origin alone | Not built. It cannot tell a dead shard from a full link, and many origins feed one steward. |
| A window in time on each link and on the log, with the queue where it can be refused | Chosen, in 8e21688. `overload` acknowledged 51,000 to 54,000 puts in place of 23,000, since no write is sent that will time out. |

## What failed on the way

`overload` passed from the first version. `overload-reads` still had `UNKNOWN` writes:

| Version | Runs with `UNKNOWN` |
|---|---|
| Lookups and writes' reads refused at the same level | 1 of 1 (20 writes) |
| Writes' reads refused last | 1 of 2 (57) |
| The least window 64 KiB in place of 256. This was a wrong guess at the cause. | 7 of 8 (up to 221) |
| Late answers count for less. A server that answers a whole window at once had kept the window from shrinking. | 2 of 6 (up to 3) |
| A read is hedged only after two round trips of silence (151ebd3). Between two answers every server seemed slow, so a small read could move from the back of one queue to the back of another again and again. | 0 of 8 |

## With the cores full

Single runs of 4 s on 10 + 3, with the cleaner at work. The rows marked as trials were never committed.
Runs of one build differed widely, and the first run after a pause often loaded several times slower, so
only large differences mean anything.

| Build | Workload, keys | Offered | Lookups/s | Updates/s | `UNKNOWN` |
|---|---|---|---|---|---|
| c107aef | `auction`, 10M | 5M | 5.00M | 600,000 | 0 |
| | | 10M | 8.36M | 731,000 | 0 |
| | | 14M | 9.44M | 619,000 | 0 |
| Trial of a75dce5: puts stop yielding to lookups that have a long queue | `auction`, 10M | 12.5M | 6.79M | 910,000 | 0 |
| | `auction`, 6M | 12.5M | 5.03M | 476,000 | 23,640 |
| Trial: lookups also keep to a narrow window while puts queue | `auction`, 6M | 12.5M | 2.94M | 855,000 | 0 |
| a75dce5 | `clustered`, 4M | 10M | 6.80M | 410,000 | 3,694 |
| 6cb7ce2: writes to a swamped steward are refused | `clustered`, 4M | 10M | 7.46M | 536,000 | 0 |
| | `auction`, 10M | 5M | 5.01M | 600,000 | 0 |
| | | 10M | 9.44M | 1,022,000 | 0 |
| | `auction`, 6M | 6M | 5.43M | 520,000 | 0 |
| | | 12M | 7.23M | 523,000 | 2,557 |

Narrowing the lookups cost too many of them. In the run with 23,640 `UNKNOWN`, one node was 94% busy and
the others about 50%. That suggested writes piling up on its links, and `clustered`, which has slow nodes,
confirmed it. The last row shows that some still end as `UNKNOWN`. In the row before it the memory servers
used 2.8 of their 3 cores, for no known reason.

## One slow steward stopped all puts

At twice the passing rate the store completed 158% of its lookups but only 61% of its updates. We expected the cleaner's pace
to be at fault. A trace of every node, each tenth of a second, showed one node making 4 laps where the others made thousands. It had
105,000 lanes ready and advanced 256 in a poll, while each poll started up to 8,192 of its own lookups. Its part of the cleaning round
took over 2 s, so space turned `Tight` for all, and writes waited in its queue until they were `UNKNOWN`.

The options were switched inside running clusters: `auction` at 17.5M on a Zen 5, 20M keys, runs of 3 s. The aim is 7.9M lookups and
945,000 updates a second.

| Option | Lookups/s, millions | Updates/s, thousands | `UNKNOWN` |
|---|---|---|---|
| As it was | 7.9, 11.0, 9.8, 12.4, 13.7, 10.6, 13.5 | 739, 1,047, 502, 936, 336, 1,232, 544 | Up to 165,000, in 5 of 7 |
| A poll advances an eighth of the ready lanes | 9.4, 8.6 | 646, 1,061 | 0 |
| A poll starts at most 512 | 13.2, 11.5, 11.7, 9.2 | 1,067, 1,054, 780, 1,403 | 2,099 in 1 of 4 |
| At most 256 | 9.9, 10.1 | 1,631, 1,700 | 0 |
| A quota that halves while lanes are left over, down to 256 | 7.8, 9.3, 8.9 | 1,497, 1,492, 1,584 | 0 |
| The same, and puts get half of it (chosen, 8e5f64d) | 8.6, 11.8, 13.2, 12.2 | 1,299, 1,271, 1,599, 1,606 | 1,888 in 1 of 4 |

The fixed 256 looked best, and we nearly kept it. But it stops frames from growing, so a healthy node on a slow core falls behind: at
15M with ten stewards it completed 82 to 98%, against 100%. The quota costs nothing while the steward keeps up. Advancing more lanes
made the slow node's laps longer still, up to 100 ms, and every auction needs that node.

In turn on a Zen 3, which passes about 3M, offered 8M for 4 s:

| Commit | Lookups/s, millions | Updates/s, thousands | `UNKNOWN` |
|---|---|---|---|
| d411970 | 7.1, 6.5, 7.7 | 206, 452, 315 | 154,801, 21,120, 59,680 |
| 975df60 | 5.4, 6.2, 6.2 | 650, 645, 711 | 0 |

## Appends that never reached the front

`overload-reads` still ended writes as `UNKNOWN`, in 3 of 5 runs of d411970 and in some runs of each later build that we tried at length. Single runs had passed by luck.
We first suspected writes that were sent with little time left, but all had been sent at once. Their steward's oldest batch was on its 30th
attempt. It was the fault that hedged reads had had: between two answers a server seems slow, and each new attempt gave up the last one's
place in the queue. An append now moves only from a server that has been silent for two round trips (e62e1aa). The scenario then passed 24 runs of 24,
and its longest request fell from about 1.2 s to 0.34 s.
