# Where writes stand at 0.6.0

Date: 2027-01-10

**No workload was shown to pass twice the rate of a well-tuned Valkey, and `ycsb-a` is no better than level with it. A rack's loss still failed puts in two runs of three.**

Timed runs are of a plain release build of 3af76b34 on a 32-vCPU AMD EPYC. Each ran once, unless it has two figures.

## Four workloads

Ten bidders and three servers had 24 cores and 3M keys, for 2 s at each rate, so none of this is a headline. Valkey had 15 primaries with replicas, and 10 generators.
A cell has the lookups a second, then the auctions' and the updates' p99 in ms. Bold is within 2 and 10 ms. The vCPUs waited 10, 3, 1 and 0.6 s for the host, with `auction` among the first.

| Workload | hotshard | Valkey |
|---|---|---|
| `auction-ids` | 3M: 2.5, 9.0. 4M: 3.3, 17. 5M: 62, 100 | It has no ids. |
| `auction`, beside it | **4M: 1.6, 9.2** | 2M: 9.7, 9.3. 3M: 88, 63. 4M: 241, 87 |
| `auction-hashes` | **3M: 1.6, 8.4.** 4M: 1.8, 10.4. 5M: 38, 72 | 1M: 9.3, 9.7. 2M: 71, 116. 3M: 62% completed |
| `rewrite` | **2M: 1.4, 8.4.** 3M: 1.7, 10.0. 4M: 2.4, 13 | 1M: 13, 23. 2M: 105, 58. 3M: 111, 101 |
| `ycsb-a` | **0.5M: 1.2, 7.3.** 0.75M: 1.3, 14. 1M: 2.1, 50 | 0.5M: 2.1, 4.8. 0.75M: 3.0, 6.1. 1M: 4.2, 8.3 |

**Do not take ratios from this.** Valkey did far worse than [when it passed `auction` at 4M](what-requests-cost.md#width), and by mistake it lacked [its best settings](../../docs/performance.md#method), which have 6 generators. It passed no rate of `auction-hashes` or `rewrite` in those runs either, but its plain `auction` was ahead of this `auction-ids`.

In all but `auction-ids`, the updates' 10 ms is the first limit to go. Most of it is used up at the lowest rates, since a paced update waits for a frame and for a cycle. `ycsb-a` is [held by bursts of cleaning](what-requests-cost.md#what-holds-ycsb-a).

## A lone write

In the simulator, with round trips of 40 µs and one caller on each of four nodes, a put's median was its four round trips. But a tenth took three times as long or more.

One batch of lookups that followed *any* round closely made its node paced for 20 ms, and the node's peers with it. Writes then waited up to ten periods, for frames that were not coming. A node is now paced only when rounds *with lookups* follow each other closely.

| Callers on a node | p50, p90 and p99 in µs, before | After |
|---|---|---|
| 1 | 168, 483, 1,376 | 164, 168, 442 |
| 4 | 180, 672, 2,359 | 168, 205, 721 |

On real processes, 24 clients that wait for each `SET` made 32,700 a second alone, and 35,200, 30,800 and 31,600 beside up to 100 `GET`s, 100 `MGET`s and 1,000 `MGET`s a second. Before, on a busy Xeon, they had made 16,400 alone and 10,600, 10,600 and 7,400.
Four clients made 9,100 alone and 6,000 beside any of those, which we did not explain.

## One hot rate limit

The method is [as before](sets-rate-limits-and-sync.md#one-hot-rate-limit), with another Lua script, on which Valkey was slower.

| Clients | Pipeline | hotshard, a second | Lua on Valkey |
|---|---|---|---|
| 12 | 1 | 24,100, 19,800 | 41,500, 37,800 |
| 192 | 1 | 124,800, 105,000 | 52,700, 54,800 |
| 12 | 64 | 593,000, 580,000 | 132,000, 130,000 |

These runs have no lookups, so the change above does nothing for them. A lone decision took 0.29 to 0.38 ms, a `SET` 0.22 to 0.42 and a `GET` 0.16 to 0.23.
**Twelve clients cannot get twice Valkey's rate.** That needs 0.15 ms for a decision, which is five round trips with the client's own, and on a hot key a wait for the last change's two. One round trip to Valkey took 0.09 ms.

## Failures and large values

These ran three times each with commit 5bc1cf57, on 8 cores of a Xeon which other programs shared.

| Case | Result |
|---|---|
| A rack is lost under load | **Failed twice.** After the first 2 s, 3.3%, 26% and none of the puts failed, and 15%, 45% and 0.8% of the auctions. In the worst run the pool was `Tight` in 29 of 43 looks, and the cores were at most 10% idle in all three. |
| 4,000 changes a second to large hashes | Held. No other put or auction failed, and stewards logged 16 MB/s. |
| 3M keys expire together | Held. 1.0%, 0.5% and 0.6% of the auctions failed, against 0.1%, none and 1.2% before. |
| A memory server's memory beside its region | Held, at 27 to 29 MiB of the 33 that it states. |

No answer was wrong in the runs of the rack's loss. [The ledger](../design/recovery/bundled-rows.md) has an entry of its own.
