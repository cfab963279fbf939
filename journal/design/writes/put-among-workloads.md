# What is left of a put, and four workloads beside Valkey

Date: 2027-01-10

`auction-hashes`, `auction-ids`, `rewrite` and `ycsb-a` should each pass twice Valkey's rate. **None was shown to**, and nothing here made a put cheaper.

## Beside Valkey

Ten bidders and three servers had 24 cores of an EPYC VM and 4M keys, in runs of 2 s at commit 065d0907. Valkey had [its settings for quarter scale](../../../docs/performance.md#method). No run of either store kept the limit of 2 ms.
In two rounds of three the CPUs waited 325 to 420 s for the host, and most runs of both stores fell far behind. The table has the third round, in which they waited under 2 s. Rates are lookups a second.

| Workload | hotshard: rate, share done, p99 in ms | Valkey |
|---|---|---|
| `auction-hashes` | 4M, 100%, 3.1; 6M, 100%, 180; 8M, 86% | 2M, 100%, 13.8; 3M, 95% |
| `auction-ids` | 4M, 100%, 6.8; 6M, 97%; 8M, 74% | It has no ids. |
| `rewrite` | 4M, 100%, 6.2; 6M, 99%; 8M, 91% | 2M, 100%, 3.9; 3M, 100%, 39; 4M, 95% |
| `ycsb-a` | 1M, 100%, 100; 2M, 84%; 3M, 60% | 1M, 100%, 16; 1.5M, 101%, 162; 2M, 97% |

So with hashes hotshard had a lower p99 at twice Valkey's rate, in one round. On `ycsb-a` it completes fewer requests than Valkey does. Why its p99 was 100 ms at 1M was not found.

## A steward's profile

One node that only stewards took all writes of three bidders, with 2M keys and a pool that was 60% live, on 8 cores of a busy Xeon VM. These are shares of `perf`'s samples of that node, by the function that each was in, at commit 41dea8a2.

| Part | `ycsb-a` at 200,000 | `auction-ids` at 1.2M | `auction-hashes` at 1.2M |
|---|---|---|---|
| The kernel | 31% | 26% | 32% |
| Taking, applying and publishing writes | 20% | 22% | 17% |
| The index and shards' state | 10% | 8% | 8% |
| Cleaning and the inventory | 6% | 8% | 7% |
| Copying | 6% | 8% | 7% |
| The log and swaps | 4% | 4% | 4% |
| The allocator | 4% | 4% | 3% |

A put of `ycsb-a` took 3.4 µs in all, so the write path's own code has 0.7. The steward was a sixth of the cores in use. Even a write path that cost nothing would not bring `ycsb-a` near twice Valkey's rate.

| What could still go | Share of the steward | |
|---|---|---|
| A blind put caches a hot key's value, which the next put does not need. | About 5% on `ycsb-a` | Written (23c2d59c), but neither tested nor timed. The cache's entry is also what sends the key's records to the hot stream, so more relocations may eat the gain. |
| A hash is decoded into a buffer of its own, and its names are checked. | About 3% on `auction-hashes` | Not tried |

A cached record in an `Arc<[u8]>` had to be zeroed before it was filled, which was 4% of a steward that changed hashes of 110 KB. It is now a `Bytes`.
