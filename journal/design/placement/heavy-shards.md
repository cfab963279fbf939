# Moving shards of 300 MB

Date: 2027-01-05

**The problem.** On `heavy-shards`, 5717e1c passed 1.5M with static placement and only 1.1M with the planner. Five more clusters, run in turn, passed 1.5M
in two runs of four with the planner and in five of six without. Yet the planner had moved nothing, by design: it counted a move's gain only from the end
of the table's load, so nothing over 250 MB ever paid (27d3371). That also meant that no benchmark had ever moved a large shard, though drains and
recoveries do.

All runs here are of 10 + 3 with 20M keys and the cleaner at work, in plain builds on an overloaded Zen 5 host. A cluster takes 100 s to start and the host changes
faster than that, so each comparison ran in one cluster, with an uncommitted switch that was set between runs. Figures are each run's p99 in ms.

## First attempt: look for a cost in the idle planner

Sixteen runs of 6 s each at 1.5M, in the order planner, static, static, planner.

| | Least | Median | Most | Passed |
|---|---|---|---|---|
| Planner, no moves | 2.4 | 5.5 | 109 | 0 |
| Static | 1.7 | 4.2 | 73 | 1 |

The ranges overlap almost wholly, and nodes get no advice in either case. So the first gap was probably the host. But a planner that does nothing can
at best draw, and both were failing on their hot stewards.

## Second attempt: just move them

The premise was wrong: the giver is relieved at the commit, since the taker answers from remote buckets. So we dropped the wait from the gain. It was much worse.

| | 1.5M | 1.2M, in another cluster |
|---|---|---|
| No moves | Median 5.5, as above | 4.4, 2.2 |
| Moves that pay for the CPU time of the load | 8.5, 2.1 (none made), 2,007, 15, 8.5, 2.8 | |
| Moves at no cost | 51, 69, 2,007, 8.3, 34, 4.2 | 56, 48, 74, 45 |

The p99 stood at 60 to 90 ms for about 2 s after some moves. We suspected the map of single buckets, which grows and rehashes while a table loads.
Timers in the node cleared it: it took about 2% of the time, and only one insert in the logs that we read was slow. They found three other things.

1. **The cleaner loaded the table, at 300 MB/s.** Its walk fetches pages that are not in memory, and counted those like pages that are: 20,000 a second
   at its gentlest. A table that should take 12 s came in 1.2 s. The cap on bulk transfer had never held while the cleaner ran.
2. **Fresh memory stalled the taker.** On this VM the first touch of a huge page takes up to 9 ms. At that pace of loading, it took 250 to 290 ms of each 500. The benchmark
   touched only 512 MiB of a node's budget beforehand, where `--prefault` touches all of it.
3. **The giver freed the index in one go,** 0.8 to 2.4 ms for each shard and up to 7 ms in a turn, before it told the taker that it had let go.

## Third attempt: mend those, and move

A fetched page now costs the walk the time that the bulk rate gives it. The cleaner still goes faster when free space calls for it, since
stopping puts would be worse: here a load took about 3 to 7 s under a round. An index is freed 4 MiB at a time, and the benchmark touches room for twice a node's share of the index.

With the memory touched, at 1.2M and with moves at no cost, the old walk gave 8.1, 37, 4.4, 9.4, 20 and 4.4. The new one gave 4.6, 3.0, 6.4, 18, 6.5 and 6.2. So the
memory was the larger part. We did not measure the gradual freeing alone.

Then the rules again, for 14 s at 1.5M. After each run with moves, the first placement was put back and loaded.

| Rule | p99 | Moves | Freezes over 10 ms | Busiest over mean |
|---|---|---|---|---|
| Static | 54, 11, 3.2, 113, 11, 3.8, 8.8, 3.5 | 0 | | 1.16 to 1.47 |
| Moves that pay for the CPU time of the load (chosen) | 3.7, 4.8, 3.6, 3.8 | 9 | 0 | 1.21 to 1.27 |
| Moves at no cost (not committed) | 4.2, 4.5, 3.4, 3.0 | 19 | 8 | 1.11 to 1.20 |

Free moves balance better but are no faster, freeze for longer, and would move a table of any size. The chosen rule is the old one less a term.

Last, that rule against static placement, in turn, four times round these rates. Bold passed.

| Rate | Static | Planner | Its moves |
|---|---|---|---|
| 0.8M | 2.2, 2.2, **1.4**, 2.5 | **1.4, 1.5**, 2.3, 1.7 (a shift's p99 failed) | 2 |
| 1.2M | 2.2, 3.1, 2.1, 2.0 | 3.4, 2.4, 2.3, 2.1 | 6 |
| 1.6M | 860, 4.4, 14, 2,007 | 3.4, 4.9, 2.5, 5.8 | 11 |
| 2M | 150, 5.5, 7.0, 1,532 | 7.5, 3.2, 21, 4.0 | 9 |

Both pass the same rate. At 1.2M the planner may be a tenth slower, and above that it prevents the collapses. No auction failed in its 16 runs, and 4 of its 28 freezes were over 10 ms.

The fault check of these changes found that such tables [could not be repaired](../space/room-for-tables.md) in a pool that had been cleaned. It also saw a drain wait 19.5 s,
probably for a gentle rebuild, since a shard cannot move during one. A leaving node now rebuilds at the full pace (04c57ed).

## What is left

- On 04c57ed with no cleaning, so that loads took their full 12 s, four runs at 2M had a p99 of 15, 2.9, 2.7 and 362, with 8 moves. The last failed 12,669 auctions.
  The host was at its worst, and `hot-counter` had just collapsed too, but we did not trace it. On a quiet host, 6f25d7f passed the same setup six times in six, at 2M to 4M, though with no moves.
- 0aa655a collapsed once in five runs, at 2.8M, and that run's timeline was read. One node stood at 78% busy from the start, the rest at 17 to 45%, and nothing moved until the hot set shifted
  4 s later. So no move caused it, but none ended it. We infer that the cost rule held the shards back: a node has four, each relieves about a tenth of a CPU by the planner's reckoning, and 12% is needed.
  The rule counts CPU time alike whether or not the giver is drowning. Weighing relief by the giver's backlog is the next thing to try. The planner's slow learning of a node's speed would look the same, and was not ruled out.
- A taker that has not touched its memory beforehand still stalls on such a VM, once for every 2 MB that it loads.
- The loader and the cleaner each have the bulk rate, and on one shard they often fetch the same pages.
- A rebuild that is given up still frees its pages at once.
