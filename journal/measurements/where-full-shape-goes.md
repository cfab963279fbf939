# Where the time goes with 40 bidders

Date: 2027-01-10

All runs are of `auction` in plain release builds on 32-vCPU AMD EPYCs, and far too short for a headline figure. *Withheld* is the time for which the host kept the cores waiting. Times are in ms.

## Before

These had 20M keys, uneven memory and runs of 4 s. "Before" is 41dea8a2. Commit 48755012 has the scripts.

| | 4M: p50, p99 | 6M | Cores at 6M | Withheld, s |
|---|---|---|---|---|
| The model, which is the limit | 1.4, 2.7 | 2.2, 3.0, and 3.1, 4.4 at 9M | 12.7 in its nodes | 2 |
| 0.5.0 | 3.3, 7.2 | 5.4, 33 | 26.5 | 5 |
| Before | 5.7, 18.7 | 12.0, 545 | 27.6 | 19 |
| Valkey Cluster | 6.8, 21.5, and 2.5, 5.1 at 3M | | | 2 |

At 4M, the period had gone from about 1.1, judged by the frames, to 1.9, frames between nodes from 141,000 to 186,000 a second, and relocations from 217,000 to 295,000. All three suspects had grown. Their shares were not separated.

## Cores by layer at 6M

These are `perf` samples of the whole machine. "After" is 5fc98d5c, on another host, with 12M keys and equal memory. It has narrow homes and [fewer wakes](../design/lookups/fewer-wakes.md).

| | 0.5.0 | Before | After |
|---|---|---|---|
| Reader | 3.5 | 3.6 | 3.6 |
| Steward and cleaner | 3.1 | 2.9 | 1.6 |
| Generator | 1.3 | 1.5 | 1.5 |
| Copying, comparing, checksums and allocation | 2.2 | 2.3 | 1.8 |
| The rest of the nodes' code | 4.4 | 4.1 | 3.8 |
| Nodes in the kernel | 5.7 | 6.2 | 5.3 |
| Memory servers, of which three fifths is in the kernel | 5.1 | 4.8 | 4.3 |
| Coordinators | 1.3 | 1.5 | 1.1 |
| Idle | 5.3 | 4.7 | 8.5 |
| Thousands of frames a second, to the pool and between nodes | 143, 109 | 100, 143 | 93, 129 |
| Batches with over two rounds, and that waited for a watermark | | 25%, 17% | 25%, 9% |
| Auctions' p50 and p99 | 10, 737 | 14, 573 | 12, 92 |
| Withheld, s | 154 | 63 | 95 |

No process waits for a disk. The slowest auctions take a third round, or wait for a core while other cores are idle, since each bidder is kept to a pair. Times for each bidder were not recorded.

## After, in turn with 0.5.0

Commit 3ec7e7b7 and 0.5.0 ran three times each, with 12M keys, equal memory and runs of 2 s. The host withheld 54, 6 and 0 s from 0.5.0, and 71, 1 and 1 from the other.

| 40 + 12 | p99 of 0.5.0 | After | Updates' p99 of 0.5.0 | After | Cores of 0.5.0 | After |
|---|---|---|---|---|---|---|
| 4M | 8.7, 5.2, 5.3 | 15.3, 17.0, 5.4 | 35, 27, 28 | 42, 34, 25 | 23.1 | 22.2 |
| 5M | 10.4, 6.4, 8.0 | 16.3, 8.8, 10.6 | 37, 31, 34 | 51, 36, 38 | 23.5 | 23.2 |
| 6M | 190, 9.4, 8.4 | 15.8, 13.4, 13.7 | 217, 35, 35 | 49, 47, 45 | 24.8 | 23.8 |
| 7M | 231, 18.2, 15.9 | 44, 19.5, 26.6 | 251, 51, 48 | 99, 62, 80 | 26.2 | 25.1 |

**The new build is still later than 0.5.0.** It sends the pool a quarter fewer frames at 6M, so its rounds are further apart.
A fixed period does not mend that. These are single runs on another host:

| `--gather-us` | p99 at 5M | 6M | 7M | Pool frames a lookup at 6M | Withheld, s |
|---|---|---|---|---|---|
| Not given | 6.1 | 13.9 | 22 | 0.028 | 1 |
| 1500 | 9.3 | 25 | 66 | 0.028 | 11 |
| 1900 | 6.5 | 18.9 | 48 | 0.026 | 23 |
| 1500 | 20 | 29 | Failed requests | 0.023 | 59 |
| 1500, with `--group-cores 5` | 13.4 | Failed requests | 125 | 0.016 | 71 |
| Not given | 33 | Failed requests | Failed requests | 0.012 | 108 |

With 1,500 µs the rounds were still about 2 ms apart. So the next suspect is the rule that a round waits for the last one's answers, which 0.5.0 lacks, together with servers that use five of their six cores.

| 10 + 3 on 24 cores, after | p99 with the reader detached | Never detached | µs a lookup, detached | Never |
|---|---|---|---|---|
| 5M | 1.80, 1.75, 1.55 | 1.76, 1.66, 1.81 | 2.6, 2.4, 2.5 | 2.2, 2.2, 2.3 |
| 6.25M | 1.85, 1.95, 1.62 | 2.21, 2.13, 1.88 | 2.5, 2.3, 2.3 | 2.1, 1.9, 1.8 |

In the sitting of 5fc98d5c, the pool slice's best p99 at 3.5M was 3.8. `storm` at full shape had 18.6 at 4M, while the host withheld 79 s.

## What stands in the way of 9M

From 4M to 7M each further lookup costs about 1 µs, since the period grows and frames become fewer. By estimate, frames and wakes take about half of the machine at a period short enough for 10 ms.
With equal memory nearly every node stewards, so frames between nodes alone take about three cores.
