# Figures of 0.1.0 on one machine

> Replaced by [figures-paced-rounds](figures-paced-rounds.md). That has the figures of a later build.

Date: 2027-01-06

These figures were in the manual of release 0.1.0, and describe the code as it was then.
[Performance](../../docs/performance.md) has the current ones.

Quarter scale: 10 bidders of two cores and 3 memory servers, 20M keys, a pool 60% full with the cleaner at work, 10 µs of
injected delay. The machine is a 32-vCPU AMD EPYC VM (family 26) on Linux 7.3. The figures are from a plain build of commit d411970 unless
marked, and no run gave a wrong answer. Rates are lookups a second, and times are in ms.

```sh
sudo HOTSHARD="$(packaging/build)" tools/bench/figures out     # about 90 minutes; prints the rows and draws the plots
```

The host is shared, and at any moment some cores run at half speed. The slowest core decides a run, so a rate can fail just
before a higher one passes. [Benchmark](../../docs/benchmark.md) says when a run passes. [Valkey](figures-valkey.md), [scale](figures-many-machines.md) and
[operation times](figures-operations.md) have more figures.

## `auction`

A bidder is either [one node or two](../../docs/library.md#nodes-without-shards). **As two nodes it passes 17.5M lookups and
2.1M updates a second, and as one node 8.75M, the highest tried for 40 s.** The target is 6.25M. Each row is one run of 40 s on 24 cores.

| Bidder | Rate | Passes | p50 | p99 | p99.9 | Worst shift's p99 | Updates' p99 | Over 10 ms | Lookups/s for each core |
|---|---|---|---|---|---|---|---|---|---|
| Two nodes | 12.5M | no | 0.42 | 0.72 | 3.5 | 2.58 | 1.4 | 0.001% | 534k |
| | 15M | yes | 0.49 | 0.79 | 1.1 | 0.81 | 1.4 | 0 | 640k |
| | **17.5M** | yes | 0.58 | 1.06 | 2.1 | 1.31 | 1.5 | 0 | 746k |
| | 20M | no | 0.87 | 1.98 | 7.0 | 3.28 | 2.5 | 0.02% | 849k |
| One node | 6.25M | yes | 0.40 | 0.76 | 1.9 | 1.08 | 0.75 | 0 | 268k |
| | 7.5M | yes | 0.44 | 0.71 | 1.9 | 0.81 | 0.74 | 0.003% | 322k |
| | **8.75M** | yes | 0.52 | 1.13 | 2.0 | 1.15 | 1.1 | 0 | 375k |

Other series show the spread: 1 and 2 on the earlier 0e7efde, and 3 on the later 6f25d7f. Each cell has the p99 and the worst shift's; bold passed.

| Series | Two nodes: 12.5M | 15M | 17.5M | 20M | One node: 6.25M | 7.5M | 8.75M |
|---|---|---|---|---|---|---|---|
| 1 | **1.06, 1.22** | 2.21, 2.01 | 309, 134 | 1,548, 1,614 | **0.61, 0.68** | 0.92, 4.61 | **1.10, 1.26** |
| 2 | **1.01, 1.01** | 1.90, 2.77 | 2.98, 27 | **1.58, 1.72** | **0.86, 1.14** | **0.82, 0.76** | **1.28, 1.50** |
| 3 | **0.58, 0.58** | **0.68, 0.71** | **0.86, 0.90** | 1.39, 2.06 | **0.96, 1.21** | | 1.98, 7.84 |

Series 3 also passed 10M with two nodes, and failed 22.5M with two and 11.25M with one.

| At the highest pass | Pool verbs a lookup | Pool frames | Peer frames | Busiest node over the mean |
|---|---|---|---|---|
| Two nodes | 1.12 | 0.013 | 0.072 | 1.14 |
| One node | 1.16 | 0.025 | 0.075 | 1.05 |

![Latency against rate](img/rates.svg)

At 0.625M, a tenth of the target, an auction's p50 is 0.21 ms with one node and 0.17 ms with two (424d900). In an idle
`hotshard up`, the busiest process uses 1.2% of a core.

The rest of this page has one node for each bidder, and one run for each figure.

## Shifts

This section and the next are from commit 6f25d7f, built with `packaging/build`, on a host that was quiet for most of the time.

![Latency, load by node and moves across four shifts at 6.25M](img/shifts.svg)

| `auction` for 40 s: the four passes of series 3 with two nodes, and the one with one | Measured | Aim |
|---|---|---|
| p99 after a shift, over p99 before it | 0.82 to 1.23 in 19 shifts, and 1.62 in one | 1.25 |
| Hot features answered by copies, 200 to 300 ms after a shift | 91 to 97% | 90% |
| Frames only for coherence, for 100 updates | Under 0.001 | 1 |
| Invalidations for each update | 0.035 | 1 |
| Moves in a run | 0 to 71 | |

| Workload | Passes | Fails, with the p99 |
|---|---|---|
| `auction`, 6 s | 7.5M, 8.75M | 10M (2.4), 11.25M, 12.5M (2.1 after the shift), 13.75M |
| `steady`, 6 s, with no moves | | 7.5M (2.4), 8.75M (24), 10M (183), 11.25M (2.9), and above |
| `storm`, 6 s | 8.75M | 7.5M (2.2), 10M (330), and above |
| `clustered`, 24 s | 6.25M to 8.75M | 10M, 11.25M (19) |
| The same, static placement | 4M to 7.5M | 8.75M (2.9 after a shift) |
| `heavy-shards`, 12 s | 3M to 7.5M, with 6 moves in all | None tried |
| The same, static placement | 3M to 6.25M | 7.5M (610) |
| `hot-counter`, with exact totals | 500,000 and 1M increments a second, with as many reads. At 1M a record has 520 increments. | None tried |

So no shifting workload passed less than `steady`, and the planner gave 1.17 times static placement's rate, where the aim is 1.5.
The host grew busy in a second series: `auction` passed 8.75M again and static placement 4M, and the others failed every rate, from 7.5M or for `clustered` from 6.25M.

| In the `clustered` runs that passed | Measured | Aim |
|---|---|---|
| Busiest node over the mean, 500 ms after a shift | 1.04 to 1.08. With `static`, 1.19 to 1.43. | 1.15 |
| Moves that froze a shard for over 10 ms | 0 of 473, with means of 1.8 to 3.9 ms. At 10M and 11.25M, 118 of 385. | 1% |
| Least time between two moves of a shard | 10.1 s | 10 s |

## Each mechanism switched off

`auction` at 6.25M for 7 s, with 5M keys and a pool that does not wrap.

| Run | p50 | p99 | Answered by copies | Pool verbs a lookup | Coherence frames for 100 updates | Invalidations an update | Moves |
|---|---|---|---|---|---|---|---|
| Everything on | 0.34 | 0.58 | 28% | 0.97 | 0 | 0.038 | 0 |
| No copies | 0.36 | 0.68 | 0 | 0.96 | 0 | 0 | 29 |
| A frame for each invalidation | 0.35 | 0.60 | 28% | 0.97 | 0.04 | 0.037 | 0 |
| Static placement | 0.34 | 0.55 | 28% | 0.97 | 0 | 0.038 | 0 |
| FlexKV's rank rule | 0.33 | 0.57 | 28% | 1.00 | 0 | 0.063 | 2,335 |
| All shards pooled | 0.42 | 0.80 | 0 | 3.59 | 0 | 0 | 0 |

## Failure, overload and background work

Commit 975df60, on a busy host where the passing rate was 6.25M. The rates that `figures` names were lowered to match.

| Case | Result |
|---|---|
| A node and one of 4 memory servers killed at 5M, pool 43% live | p99 under 10 ms after 1.4 s and under 2 ms after 1.5 s. Repair ran through the 15 s that were left, with a p99 near 1.3 ms; two tenths of a second had 5 and 8 ms. No `UNKNOWN`. |
| 12.5M offered, twice the passing rate, three runs of 6 s | 8.4M to 9.1M lookups/s completed (134 to 146% of the passing rate), and 1.09M to 1.16M updates/s (145 to 155%). No `UNKNOWN` or eviction. |
| 4M keys loaded at 200,000 a second during 7M, while all tables grow and 1.1M keys expire (d411970) | Passes, with a p99 of 1.30. The worst tenth of a second had 5.0. |

## On an overloaded host

In these runs other guests slowed most cores to 50 to 85% of their speed, and a load from memory took 180 to 400 ns.
**The store then passes a quarter to a half of its quiet rate, or less.** Older commits are [about as slow beside it](../design/lookups/speed.md#5717e1c-beside-older-commits).
The builds are from `packaging/build`, `PERCENT` was 22 to 70, and most runs were beside a fault test on eight other cores.

### Shifts, on 0aa655a

The first five rows are two series on 24 cores, the second from 3.5M up, or 2.8M for static placement.

| Workload | Passes | Fails, with the p99 |
|---|---|---|
| `auction`, 6 s | 1.65M to 5.25M | 6.1M (2.4), and above |
| `steady`, 6 s | 1.65M to 3.7M | The second series (2.7 at 3.5M) |
| `storm`, 6 s | 1.65M to 3.7M, but for one | 2.9M (3.0); the second series (just over 2 after the shift, up to 5.25M) |
| `clustered`, 24 s | 1.65M to 3.3M, but for one | 2.06M (5.0); the second series (on a shift at 3.5M, and 426 at 4.4M) |
| The same, static placement | 1.3M to 2.06M | 2.5M (3.7), 2.9M (3.9); the second series (2.7 at 2.8M) |
| `auction` and `storm`, 40 s | 4.2M and 3M | None tried |
| `heavy-shards`, 12 s | 1.35M to 2.25M, and 3.4M | 2.8M (2,007), with [one node overloaded and not relieved](../../docs/internals/coordinators.md#placement) |
| The same, static placement | 1.35M to 3.4M | None tried |
| `hot-counter`, with exact totals | 225,000 to 500,000 | 500,000 in another run (2.05) |
| `tight-memory`, 32 s | 1.4M | None tried |
| `auction`, each mechanism switched off in turn | 2.2M, all six | None tried |

| What | Measured | Aim |
|---|---|---|
| p99 after a shift over p99 before it, in the runs of 40 s | `auction`: 1.01 to 1.16. `storm`: 1.68, 1.71, 0.95 and 0.97. | 1.25 |
| Hot features answered by copies 200 to 300 ms after those shifts of `auction` | 94 to 95% | 90% |
| Coherence frames for 100 updates, and invalidations an update, there | Under 0.001, and 0.035 | 1 and 1 |
| Moves in the six passes of `steady` | 133 in the run at 2.9M, and none before or after | 0 once settled |
| `clustered`: busiest node over the mean, 500 ms after the shifts of its four passes | 1.06 to 1.26, and 1.06 and 1.12 at 2.5M. With `static`, 1.25 to 1.50. | 1.15 |
| Its moves that froze a shard for over 10 ms | 0 of 477 up to 2.9M; 84 of 143 at 3.3M | 1% |
| Least time between two moves of a shard | 10.1 s | 10 s |
| `tight-memory`: lookups on owned shards after three shifts | 70% within 0.9 to 1.2 s, and 80% after 2 s | 70% in 2 s |

Each cell below is for 1M, 2M and 3M lookups a second.

| 40 nodes on 24 cores, 8M keys | Coherence frames for 100 updates | Invalidations an update | Busiest over mean after a shift | Moves |
|---|---|---|---|---|
| `auction` | 1.85, 0.23, 0.11 | 0.13, 0.14, 0.14 | 1.42, 1.48, 1.54 | 0, 0, 0 |
| `storm` | 0.07, 0.004, 0.002 | 0.007, 0.003, 0.003 | 1.41, 1.40, 1.29 | 0, 0, 28 |
| `clustered`, with all nodes alike | 0.02, 0.002, 0.01 | 0.004, 0.003, 0.009 | 1.79, 1.36, 2.61 | 21, 36, 163, with mean freezes of 5, 10 and 108 ms |
| `steady` | 0, 0, 0 | 0, 0, 0 | 1.46, 1.36, 1.44 over the run | 0, 0, 0 |

Those runs had a p50 of 2.5 to 7.2 ms, and copies answered 64 to 67% of `auction`'s hot features. [Scale](figures-many-machines.md#hot-keys-at-40-nodes) has 40 machines. A lightly loaded cluster sends
[more coherence frames](../design/lookups/hot-keys.md#coherence-frames-on-quiet-links), since it has few others to carry its notes.

### Rates, on 5717e1c

| `auction` for 40 s, two nodes | 3.1M | 4M to 4.2M | 5M to 5.2M | 6.25M | 7.3M to 7.8M | Above |
|---|---|---|---|---|---|---|
| Series 1: p99, worst shift's | | 1.8, 2.3 | 1.4, 2.4 | 2.5, 2.9 | 4.9, 6.2 | 42 at 8.3M, 281 at 9.4M |
| Series 2 | | | | 35, 2.8 | 54, 29 | Over 1,400; completes at most 11.6M |
| Series 3; bold passed | **1.5, 1.9** | **1.3, 1.7** | 2.3, 2.8 | 3.7, 17 | | |

At 4M the p50 is 0.54 and the p99.9 3.4, 0.03% of auctions take over 10 ms, and a core does 171,000 lookups a second. A lookup takes 1.26 pool verbs, 0.065 pool frames and
0.28 peer frames, and the busiest node has 1.23 times the mean load. The other workloads have one node for each bidder.

| Workload | Passes | Fails, with the p99 |
|---|---|---|
| `auction`, 40 s | | 2.6M (2.1), 3.6M (3.9), 4.7M (44) |
| `auction`, 4 s | 1.6M, 2.5M, 4.1M | 3.1M (2.3), 5M (3.1), 6.25M |
| `auction`, 100 µs of injected delay | | 1.9M (3.5) |
| `auction`, 2M keys, 4 s | 1.9M to 3M | None tried |
| The same, 20M keys | 1.9M, 2.4M | 3M (11) |
| `auction` during the load of 4M keys | | 1.5M (8.8), 2.1M (3.0); with two nodes 2M (1.8, but 2.8 after a shift) |

| What | Measured | Aim |
|---|---|---|
| p50 at 0.31M | 0.38 ms with one node, 0.27 with two | 0.3 |
| A node and one of 4 servers killed at 2.45M | p99 under 10 ms after 0.8 s and under 2 ms after 1.2 s, with repair running to the end | 2 s |
| 6.1M offered, twice the 3M that passes about half the time, three runs | 5.6M to 6.0M completed, and no `UNKNOWN` | 2.7M |
| The busiest process of an idle `hotshard up` | 2.7% of a core | 5% |
| Reading a local copy of 375 B | 126 ns | 200 |
| 128 nodes at 30,000/s | Every lookup answered | |

## Delay and size

| Case | Result |
|---|---|
| 100 µs of injected delay, 7 s | Passes 6.25M, with a p50 of 0.47 and a p99 of 0.71 |
| 2M keys, and 20M, no cleaning, 4 s | Both pass 10M, the highest tried, with a p99 of 0.82 and 1.00 |
| 128 nodes sharing the 32 cores, 2M keys, 100,000/s | Every lookup answered; p50 0.78, p99 2.75. With so little traffic to ride on, renewing pair leases takes 32 frames an update. |
