# The new windows, judge and tables on 75 machines

Date: 2027-01-10

## The question

[The first run](first-run-with-credit.md) refused 7% of the updates at a light load, and moved over half of the shards. Windows that allow for a path's spread cured the refusals [on 51 machines](refusals-on-crowded-hosts.md),
and a judge that knows the hosts' noise has run only in a model. Do both hold at the full shape, and how does the store then compare with Valkey in the same sitting?
What stops it short of 25M lookups a second there, with values of the real size and with tiny ones?

The smaller cluster left Valkey without enough cores, and the judge's errors grow with the number of parts that it compares. So this takes 40 bidders and 32 servers again.

## The answer

**Lookups hold up to 8M, and the judge is calm. Updates do not hold: 12 to 18% were refused at 8M, where [0.5.0](time-on-real-networks.md) had refused 0.05% on quieter hosts.**
No answer was wrong, no healthy node was evicted, and no server was set aside. Tiny values were not run.

Each figure is from one run of commit `3ec7e7b7`, which lacks that day's last fixes. The links' rate was not measured.

## Set-up

40 bidders and 32 memory servers had 4 cores each, and three coordinators had 2. Traffic went through tunnels on those cores. The median host took under 0.1 of a core, and the worst about 2.

| Cluster | Keys | Pool | Shards | Stewards at first | Runs |
|---|---|---|---|---|---|
| Cleaning | 120M | 6,200 MiB a server, 57% live and 95% used | 65,536 | 34 | 20 s |
| Roomy | 40M | 7,000 MiB a server, never cleaned | 16,384 | 13, with `--node-memory 200MB` | 15 s |
| Valkey | 120M | 64 primaries and their replicas | | | 20 s |

## Where the time goes

| Load | Half of the bidders done | 90% | The last | Keys a second |
|---|---|---|---|---|
| Cleaning | 65 s | 102 s | 137 s | 0.87M in all, and 2.4M to 2.8M in the best half minute |
| Roomy | 18 s | About 23 s | 26 s | 1.5M |
| Valkey | 22 s | 22 s | 23 s | 5.2M |

Links of 300 MB/s would allow 13 s for 120M keys. The first load's tail is over half of its time. [Bulk credit starves a loader on a crowded host](refusals-on-crowded-hosts.md), which is the likely cause.

| Offered | Cluster | Ping | Lookups completed | Auctions' p50 / p99 | Updates' p50 | Updates failed | Shards moved | A bidder's cores: computing, in the kernel, idle |
|---|---|---|---|---|---|---|---|---|
| 2M | Cleaning | 8 / 68 | 99.8% | 32 / 664 | 73 | 0.8% | 1,320 | 0.5, 1.2, 2.0 |
| | Roomy | 6 / 23 | 100% | 25 / 83 | 75 | None | 0 | 0.4, 1.3, 2.1 |
| | Valkey | 19 / 1,430 | 89% | 770 / 14,549 | 85 | 0.02% | | |
| 8M | Cleaning | 11 / 62 | 97.8% | 52 / failed | 144 | 12% | 64 | 0.8, 1.4, 1.6 |
| | Roomy | 7 / 39 | 99.6% | 34 / 338 | 171 | 18% | 0 | 0.6, 1.3, 1.8 |
| | Valkey | 34 / 2,217 | 66% | Failed | 224 | 35% | | |
| 14M | Cleaning | 9 / 72 | 77% | 258 / failed | Failed | 51% | 8,047 | 1.2, 1.4, 1.2 |
| | Roomy | 5 / 50 | 96.5% | 54 / failed | 256 | 22% | 0 | 0.9, 1.3, 1.6 |
| | Valkey | 23 / 1,313 | 45% | Failed | Failed | 55% | | |
| 20M | Cleaning | 9 / 86 | 61% | 635 / failed | Failed | 63% | 1,610 | 1.3, 1.4, 1.0 |
| | Roomy | 7 / 63 | 62% | 514 / failed | 504 | 39% | 5,945 | 1.2, 1.4, 1.2 |
| | Valkey | 22 / 396 | 40% | Failed | Failed | 60% | | |
| 8M, a node and a server killed | Cleaning | 8 / 59 | 97.2% | 46 / failed | 506 | 39% | 5,327 | 0.8, 1.4, 1.6 |

Times are in ms. With the cleaner at work, 12 updates ended as `UNKNOWN` at 2M, none at 8M, and 33,000 in each overload. Repair went at 253 MB/s.

**Valkey's rows are no fair comparison.** A bare ping took over a second at p99 while it ran, so it was held back by the tunnels. We guess that its 64 connections for each bidder made too many packets for them. In an earlier sitting it completed 98% of 14M.

## What stands in the way

None of these was traced, since the build had no counters for it.

1. **A steward stops near 47,000 records a second, with its thread mostly idle.** In the roomy cluster at 8M, every origin had about as many updates refused, and no steward's host took over 0.3 of a core. Four of the 13 stewards logged 708,000 to 718,000 records in 15 s, which looks like a ceiling.
   Refusals went on through the whole run, so it is not only a window that grows slowly. The suspects are the bound on credit beyond what was lately completed, the log's window, and appends that ride in a detached reader's frames: an update took 171 ms at 8M against 75 at 2M, where no reader was detached.
   The planner called no further stewards before 20M, since it goes by busy threads and not by refusals.
2. **A crowded steward is not relieved.** The judge emptied two nodes whose hosts took up to 2 cores. But a third, which lost 1.5 at 8M, kept 1,496 shards. That is the likely cause of the cleaning cluster's refusals there.
3. **Cleaning comes in bursts.** Only 5% of this pool is kept free, and from 14M on it was `Tight` in many samples. Segments were freed at 0 to 75 a second, while stewards moved 150,000 to 570,000 records a second. The lowest mark frees a victim, so the slowest steward probably sets the pace.
   **After the kill no put was stored for about 8 s,** and almost nothing was moved or freed meanwhile.
4. **Calling the last six stewards moved about 17,000 shards,** in and just after an overload. Up to the end of the first run at 8M, 6,464 of the 65,536 had moved, and 36,865 by the end.
5. **Readers detach and attach too often.** The 40 nodes changed 500 times, and each change dials the pool anew and drops the copies.
