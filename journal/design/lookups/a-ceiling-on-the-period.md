# A ceiling on the period

> Partly replaced by [a-period-that-follows-load](a-period-that-follows-load.md).

Date: 2027-01-09

## The problem

On a busy host, `sharer`, `cut-off-sharer` and `silent-owner` were late even without the host's pauses. We [had looked for outliers](../../measurements/margins-of-the-scenarios.md).
But in the history of the failed run, the **median** hot write took 13 ms, at all nodes and whether or not the sharer was cut off.

## The cause

A round is strained if it or its answers are late, and strain lengthens the period. A host that wakes threads late strains most rounds at any load.
With three or four nodes on such a host, the median period was 4.5 to 5 ms, and the nodes were paced for 77 to 93% of the time. The patience was then 10 ms.

A put at another node than its steward passes 12 hand-offs between threads: two to the origin, one to the steward, two each for the proof, the append and the swaps, and three back.
It can also wait for a round, for the patience three times (at the origin, before the cycle and for the reply), and for a rest at each node that it reaches. So the store multiplied the host's delays, to save a few frames that strained nobody.

## Wrong guesses

- **Long turns behind bulk.** In `sharer` under `perf`, the busiest node's turns had a p50 and p99 of 0.2 and 2.3 ms of CPU time, and its Redis port's 0.1 and 0.9. One of the 45 longest turns cleared fresh pages, in a node that had just restarted. No other work stood out in them.
- **A thread's CPU time leaves out the host's pauses.** Not all of them: turns of 8 to 20 ms had a handful of samples, where 40 to 100 were due.
- **Table growth.** The failed run froze its shard 10 times, for 27 ms in all.

## The options

The least period gives frames about a third of a core. The *ceiling* is a multiple of it, for the process with the most links. The patience has a bound in the same unit.
Commit 7806f693 has both multiples in a variable, and the scripts.

Each cell has three runs of 2 to 2.5 s, in turn, of dev builds on a calm 32-vCPU EPYC. Its CPUs waited 1 to 3.5 s for the host's in each pass over the rows. Times are in ms, and 3 + 2 is `auction` with three nodes and two memory servers.

| Multiples for the period and the patience | None (48db82b9) | **3 and 6** | 3 and 3 | 2 and 2 |
|---|---|---|---|---|
| Load of `sharer`, 8 cores: hot writes' p99 | 7.5, 8.0, 8.1 | 7.7, 7.9, 7.3 | 5.7, 6.0, 7.4 | 4.9, 4.7, 4.7 |
| Load of `silent-owner`, 4 cores: hot writes' p99 | 17.4, 14.8, 17.0 | 12.4, 11.4, 13.1 | 12.7, 13.0, 12.0 | 10.9, 12.3, 11.1 |
| The same: auctions' p99 | 5.6, 5.4, 5.4 | 5.9, 5.8, 5.5 | 6.7, 7.1, 6.6 | 7.3, 7.6, 6.7 |
| 3 + 2 at 200,000: cores used | 2.3, 2.4, 2.4 | 2.4, 2.4, 2.4 | 2.6, 2.5, 2.6 | 2.6, 2.7, 2.7 |
| 3 + 2, 8 cores, saturated: M a second | 1.5, 2.0, 1.9 | 1.7, 1.7, 1.9 | 1.9, 1.7, 1.9 | 1.6, 2.0, 1.8 |
| 10 + 3, 6 cores, saturated | 1.3, 1.8, 1.8 | 1.4, 1.8, 1.8 | 1.8, 1.6, 1.8 | 1.6, 1.7, 1.6 |
| 12 + 2, 16 cores, saturated | 3.2, 4.4, 3.8 | 3.6, 3.8, 4.0 | 4.0, 3.9, 4.5 | 3.9, 3.7, 4.4 |
| 4 + 3, 2 cores, at 250,000: auctions' p99 | 10, 12, 16 | 41, 33, 22 | 32, 32, 10 | 41, 12, 41 |

On the busy host we had only single runs on six cores, from each of which it withheld about 5 s. There the patience was always four periods.

| Load of `sharer`, and of `silent-owner` | Hot writes' p50 | Auctions' keys that were late |
|---|---|---|
| No ceiling | 37, 38 | 68%, 64% |
| A period of at most 3 times the least | 24, 28 | 32%, 44% |
| At most the least | 18, 25 | 23%, 46% |
| No ceiling and no patience | 22, 20 | 72%, 65% |

## The choice

3 and 6 (b38afb68). With four nodes the period is at most 0.78 ms and the patience 1.56. With 40 they are the former 5 and 10, so full shape and the pool slice are as they were.
Smaller multiples speed writes up at the cost of auctions.

**The last row of the first table is the price.** The ceiling takes each process to have a core. Where seven share two, a longer period did relieve them.

## What is left

The scenarios are still late on a host that withholds 3 to 6 s from a run. In three runs each, in turn, on six cores that were kept awake:

| | Before | After |
|---|---|---|
| `sharer`: longest hot write | 44, 58, 55 | 56, 33, 49 |
| The same without the host's pauses, against a limit of 20 | in time, 30, 31 | 28, in time, in time |
| `silent-owner`: auctions' p99 in a pause | 26, 27, 14 | 10, 25, 11 |
| Its limits missed without the host's pauses | 0, 3, 0 | 0, 1, 0 |

A fourth run of `silent-owner` also missed one, with 1.16% of keys late against 1%. Its late batches came in bursts at all nodes, and none of those near a pause was shed.

On the calm host, whole scenarios gained nothing clear. **On four cores, `sharer` still has a write of over 20 ms in two runs of three, and it was longer than before.** We did not trace it.

| Three runs each, in turn | Before | After |
|---|---|---|
| `sharer`, 8 cores: longest hot write | 8.4, 7.4, 10.0 | 7.9, 8.1, 6.8 |
| The same on 4 | 22.3, 25.0, 9.6 | 31.7, 32.4, 7.6 |
| `silent-owner`, 8 cores: p99 in a pause | 2.3, 2.8, 2.3 | 2.6, 2.2, 2.6 |
| The same on 4 | 7.8, 2.7, 4.3 | 2.8, 3.3, 2.9 |
| `repair`, 8 cores: the worse p99 | 7.2, 5.1, 6.9 | 5.6, 7.0, 7.7 |

There a hot write still takes 4 ms at the median, since two close rounds pace a node for 20 ms. Pacing only when most rounds are close was not tried.
