# Breaking the bundles, the index and the new pacing

Date: 2027-01-10

**No key was lost, doubled or stale, and no answer was wrong. A patched value never got its index, which is fixed. Dense writes beside rare batches now take more frames.**

Someone who wrote none of [the bundles](../design/recovery/bundled-rows.md), [the index](../design/writes/an-index-for-large-sets.md) or [the pacing](where-writes-stand.md#a-lone-write) read them, and ran dev builds on a Xeon with four times as many busy threads as cores.

## The ledger

A model in Python held strings of up to 500 KB, budgets with ids, hashes and sets, with and without expiry. Keys had long common prefixes, zero bytes and neighbours just outside the ledger's prefixes. Each round deleted a run of neighbours, and often the first or last keys.
After each `restore` every key that had ever been used was read, and so was each expiry time.

The first three runs restored into a new cluster. They then killed the ledger under writes, changed its prefixes twice, cut the power of the pool and the nodes, and restored again.

| Run | Keys restored | Wrong |
|---|---|---|
| A folder of 0.5.0, then 17 kills, timed by writes to `values.db`, with a purge every 3 s | 4,336 and 7,290 | 0 |
| 4 kills while a scan of 160 MB was stored, then 18 more as above | 7,872 and 9,582 | 0 |
| A disk that filled in a scan's runs, in its merge, in the feed and in `values.db` | 8,614 and 10,871 | 0 |
| A ledger that began with its cluster. 743 spends were repeated afterwards | 4,805 | 0, and none was charged twice |

A full disk stopped the ledger with a message that names it. The `tail`, `restore` and `ledger` of 0.5.0 each refused the new folder, and named both formats.
The first three runs restored soon after a scan, so their keys refused ids for a while, as documented. Four earlier runs ended at that, because our script did not expect it.

The golden files did not cover a bundle, which is laid out by hand. They now have the bytes of one.

## The index

Hashes and sets of 150 to 9,900 fields were changed 3,230 times, with fields that expired too, and 180,880 reads through three nodes all agreed with Valkey's. Of 577,420 reads of one hash that changed all the time, none was stale or torn.

**A lookup took a copy for small if its record was short, and a patch is.** So after one `HSET`, each lookup of a hot hash copied its whole value, and each search began anew. The copying is older than the index. It now goes by the value's length, and a test of the reader fails without that.

| CPU for a pipelined `HGET`, in µs | Whole | Patched | Whole, after the fix | Patched, after it |
|---|---|---|---|---|
| 1,000 fields of 60 bytes | 6.0 | 14.0 | 3.5 | 6.5 |
| 9,900 fields | 13.0 | 109.5 | 10.0 | 16.0 |

Each ran once. Nothing changed for whole values, so their columns show the noise.

## Pacing

Three bidders got ten updates for each lookup, in batches of 20 keys. Each cell has two runs of 4 s, of 5bc1cf57 before and of a build with 3af76b34 after.

| Updates a second | Batches a second for a node | Frames to the pool for each lookup, before | After | Cores, before | After |
|---|---|---|---|---|---|
| 30,000 | 50 | 2.8, 3.6 | 9.9, 7.4 | 1.2, 1.4 | 2.3, 1.9 |
| 60,000 | 100 | 1.1, 1.5 | 4.2, 2.2 | 1.1, 1.3 | 2.1, 1.4 |
| 120,000 | 200 | 0.8, 0.9 | 1.9, 1.0 | 1.6, 1.7 | 2.3, 1.6 |

So such a node pays up to twice the CPU, and less as its load grows. All requests completed, and the latencies were too noisy to tell apart.

With 800 `SET`s always under way, a `SET` took 0.90 to 0.99 TCP segments beside rare batches, where it had taken 0.76. With no lookups it takes 0.96 in both builds, so the cost is at most that of writes alone.
The batches' median was 7 to 8 ms there, against 4 to 6. We kept the change, but that is worth measuring on a quiet machine.

## Not tried

- A folder from a running 0.4.0. The small one in the ledger's fixtures passes its test.
- A power cut of the ledger's own disk, and a fold of over 128 MiB.
- A node's resident memory with many indexes. Only the reader's own count was checked.
