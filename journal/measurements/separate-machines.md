# Rounds, datagrams and fewer stewards on separate machines

Date: 2027-01-06

[Paced rounds](../design/lookups/paced-rounds.md), [datagrams](../design/lookups/datagrams.md) and [fewer stewards](../design/placement/fewer-stewards.md) were tuned on one
machine. We ran them on 40 + 12 virtual machines to see whether they hold on a network. Pairs of times are p50 and p99, in ms.

- The defaults need no setting here. They halve the p50 of `02224e8`'s defaults, and were as good as any hand-set period.
- Against `02224e8` with `--gather-us 4000` they gain 15 to 30% in p50 and 15 to 18% in CPU time up to 4M. They complete
  no more at 8M, and **answer 14% fewer lookups in overload**, though they take more of the updates.
- Fewer stewards bring all of that gain in p50 and half of that in CPU time. Datagrams gained little that we could tell from noise.
- No answer was wrong, and no run came near the 2 ms limit.

## Machines and method

Each machine has 4 virtual cores (AMD EPYC). A bidder is pinned to two, and a memory server to one. Three coordinators
share another machine. Traffic goes through user-space tunnels on the same cores, and speeds differ between machines and
over time. This network is much slower than [the earlier one](scale.md), so the two entries' figures do not compare.

| Network | Median machine | Range |
|---|---|---|
| Round trip, all to all at 2,000 messages a second: p50 | 3.2 ms | 2.3 to 9.5 |
| The same, p99 | 14 ms | 12 to 28 |
| MB/s from each server to three others, all at once | 261 | 77 to 415 |

The MTU is 60,000. At 1,500, two pairs of smaller machines carried 35 to 59 MB/s, which would cap the cluster near 2M lookups/s.

The workload is `auction` with 20M keys, through `bench generator` and `bench merge`. Each series loads a fresh cluster and runs
its rates in rising order, for 10 s each after 2 s of warm-up. Memory servers have 2,800 MiB and 10 µs of delay. Live data is
under half of the pool and the report shows the cleaner at work only at 14M, so these are no headline figures.

**New** is `255119e` as it was just before it landed, so it lacks `c38b2b5`. For "40 stewards" a trial switch raised its least
number of stewards. Otherwise it had 20 to 24 at the end of a series, not 13; no node held over 65 shards in the benchmark's
memory budget. For "no datagrams" a firewall dropped UDP to the nodes' port. `02224e8` has its own, older generator.

## Every run

Series are numbered in the order in which they ran. A failed request counts as 2,007 ms. CPU time is that of the bidders'
processes, and frames are those to peers plus those to the pool. Both are for each lookup answered.

| Series | Offered | Answered | p50, p99 | Updates failed | CPU, µs | Frames |
|---|---|---|---|---|---|---|
| 4. **New** | 1M | 100% | 20, 43 | 0 | 16.2 | 0.33 + 0.073 |
| | 4M | 100% | 25, 59 | 0 | 6.2 | 0.076 + 0.024 |
| | 8M | 98.3% | 38, 2,007 | 1.6% | 4.3 | 0.032 + 0.012 |
| | 14M | 70% (9.9M) | 264, 2,007 | 39% | 4.1 | 0.021 + 0.008 |
| 12. **New** | 1M | 100% | 17, 55 | 0 | 16.6 | 0.34 + 0.075 |
| | 4M | 100% | 25, 85 | 0 | 6.1 | 0.071 + 0.022 |
| | 8M | 96.0% | 38, 2,007 | 3.4% | 4.3 | 0.030 + 0.011 |
| | 14M | 69% (9.6M) | 249, 2,007 | 38% | 4.2 | 0.021 + 0.009 |
| 7. `02224e8` | 1M | 100% | 38, 145 | 0.6% | 24.4 | 0.82 + 0.37 |
| | 4M | 100% (615 auctions failed) | 62, 496 | 2.7% | 9.8 | 0.39 + 0.11 |
| | 8M | 96.2% | 124, 2,007 | 3.9% | 5.8 | 0.11 + 0.020 |
| 2. `02224e8`, gather 4,000 | 1M | 100% | 24, 59 | 0 | 19.5 | 0.35 + 0.11 |
| | 4M | 100% | 30, 99 | 0 | 7.5 | 0.085 + 0.026 |
| | 8M | 96.7% | 72, 2,007 | 1.9% | 5.2 | 0.033 + 0.010 |
| | 14M | 81% (11.4M) | 251, 2,007 | 60% | 4.6 | 0.010 + 0.004 |
| 15. The same | 1M | 100% | 26, 104 | 0 | 19.6 | 0.34 + 0.11 |
| | 4M | 100% | 30, 155 | 0 | 7.5 | 0.084 + 0.026 |
| | 8M | 99.1% | 50, 2,007 | 0.09% | 5.1 | 0.034 + 0.011 |
| | 14M | 81% (11.3M) | 219, 2,007 | 47% | 4.6 | 0.010 + 0.004 |
| 3. Valkey, one core a server | 1M | 99.8% | 17, 48 | 0 | 14.0 | |
| | 2M | 90% (1.8M) | 43, 1,212 | 0 | 8.0 | |
| | 4M | 33% (1.3M) | 5,931, 9,110 | 30% | 11.9 | |
| 14. Valkey, not pinned | 1M | 100% | 14, 33 | 0 | 14.4 | |
| | 2M | 100% | 20, 58 | 0 | 7.4 | |
| | 4M | 53% (2.1M) | 4,555, 7,373 | 4.7% | 8.0 | |
| 1. `143d73b`, before fewer stewards | 1M | 100% | 24, 54 | 0 | 17.8 | 0.45 + 0.082 |
| | 4M | 100% | 35, 83 | 0 | 6.8 | 0.10 + 0.029 |
| | 8M | 97.7% | 57, 2,007 | 1.6% | 4.6 | 0.039 + 0.013 |
| | 14M | 56% (7.8M) | 2,007, 2,007 | 22% | 5.4 | 0.030 + 0.011 |
| 5. New, 40 stewards | 1M | 99.6% | 25, 139 | 0 | 17.6 | 0.45 + 0.081 |
| | 4M | 99.6% (5,752 failed) | 33, 188 | 0.7% | 6.6 | 0.11 + 0.028 |
| | 8M | 86.6% | 56, 2,007 | 2.4% | 5.0 | 0.047 + 0.015 |
| | 14M | 64% (9.0M) | 453, 2,007 | 28% | 4.6 | 0.028 + 0.009 |
| 6. New, no datagrams | 1M | 100% | 19, 60 | 0 | 15.9 | 0.35 + 0.073 |
| | 4M | 100% | 27, 61 | 0 | 6.0 | 0.076 + 0.022 |
| | 8M | 97.1% | 40, 2,007 | 2.0% | 4.2 | 0.032 + 0.010 |
| | 14M | 68% (9.5M) | 258, 2,007 | 40% | 4.2 | 0.022 + 0.008 |
| 16. The same | 1M | 100% | 23, 71 | 0 | 16.0 | 0.32 + 0.070 |
| | 4M | 100% | 30, 113 | 0 | 6.0 | 0.071 + 0.021 |
| 11. New, gather 500 | 1M | 100% | 25, 86 | 0 | 22.9 | 0.69 + 0.21 |
| | 4M | 99.8% (3,392 failed) | 49, 240 | 2.3% | 8.2 | 0.26 + 0.059 |
| 9. New, gather 1,500 | 1M | 100% | 24, 69 | 0 | 20.4 | 0.53 + 0.13 |
| | 4M | 99.5% (19,577 failed) | 59, 1,114 | 0.7% | 7.2 | 0.13 + 0.034 |
| 10. New, gather 3,000 | 1M | 100% | 23, 91 | 0 | 18.0 | 0.39 + 0.083 |
| | 4M | 100% | 26, 86 | 0 | 6.4 | 0.095 + 0.023 |
| 8. New, gather 5,000 | 1M | 100% | 21, 73 | 0 | 16.2 | 0.28 + 0.069 |
| | 4M | 100% (317 failed) | 30, 106 | 1.1% | 6.2 | 0.065 + 0.022 |
| 13. New, with a faulty network | 1M | 100% | 22, 88 | 0 | 16.4 | 0.31 + 0.080 |
| | 4M | 100% | 30, 141 | 0 | 6.2 | 0.072 + 0.028 |

Valkey 9.1 had 12 primaries, each with a replica on the next machine, Reno, `TCP_NODELAY`, huge pages and `--gather-us 4000`.
We tried no I/O threads and no more primaries. For `02224e8` we took 4,000 from the earlier entry and tried no other value.

## What the runs say

- **Noise.** Up to 4M, like series differ by up to a fifth in p50, by up to twice in p99, and by under 3% in CPU time.
- **Fewer stewards** cut peer frames by a quarter, the p50 by a quarter to a third, and CPU time by about 8%.
- **Datagrams** carried 98% of peer frames. Without them the p50 at 4M was 27 and 30 against 25, and CPU time was 2% lower.
  The likely reason is that a tunnel's cost is by the packet, of either kind. Falling back to streams failed no request up to 4M.
- **The period** settles between the hand-set 3 and 5 ms, to judge by the frames. In overload the old build sends half as many
  frames as the new one. We did not find out whether that, or its refusing more updates, is why it answers more lookups.
- **Valkey** has the lower latency at 1M and saturates near 2M. hotshard completes everything at 4M and 96% or more at 8M.
- **The faulty network** lost 1% of each machine's packets, repeated 1%, and held 1% back for 10 ms. No request failed and
  no node was evicted. All 3,591 audited budgets were right, as were 152,106 checks of order.

## What went wrong

- At 8M every build failed requests. In the three series that we looked into, nearly all failed auctions were on five to ten bidders,
  mostly different ones each time. We did not trace why.
- In series 5 a live node was evicted at 8M because it stopped renewing. Its host had been taking one to two of its cores.
  `02224e8` evicted one that held up a barrier while series 15 was loading.
- On the faulty network a memory server was marked down for 0.5 s. `merge` refused the results, because no coordinator's
  clock had been read by all 40 generators. So order was checked there only to 100 ms, with `--clock-skew-ms`, against 5 ms in series 12.
- We began on machines of two cores, where the round trip was 4 to 5 ms with a p99 of 30 to 40, and gave them up. `143d73b` had
  50, 116 at 1M, completed 98.4% at 4M, and answered 4.8M of 8M and 5.3M of 12M. It evicted a live node at 8M. Its pool was 60% live, and after
  the overload `status` called it crowded. A second series was lost to a late load, and others were ended before their results were merged.
