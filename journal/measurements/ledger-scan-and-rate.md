# A ledger's scan, and how fast it can take changes

Date: 2027-01-10

All runs had four cores of a busy 32-vCPU host for the whole cluster. 0.5.0 was a release build, and the later code a development build, which is optimised but has assertions.

## The scan

A user saw a scan take 23 to 36 times as long as a dump. The cluster had 900,000 keys of 375 bytes, and a ledger followed all of them, or only 9,000 others.

| Followed | Dump, s | 0.5.0's scan, s | CPU for the values, s | Sorted scan, s | CPU for the values, s |
|---|---|---|---|---|---|
| 9,000 keys | 0.6 to 0.8 | 3.3, 3.4 | 0.1 | 3.4, 3.4 | 0.1 |
| 900,000 keys | 0.9 to 1.1 | 21.3, 21.6 | 11.7 | 7.9, 8.1 | 3.4, 3.7 |

One more sorted scan took 11.7 s, of which it waited 4.4 s for a core. Each time includes about 2.4 s that do not grow with the data, mostly the wait for writes that no steward noted.

We first suspected the reading, which paused for 200 ms after any refusal and waited for 16 pages at a time. The first row refutes that: it reads the same keys in a second. The pages now overlap, and **that gained nothing here**.

The time went into SQLite. Keys come in the order of their hashes, so each batch of 16 MiB rewrote most pages of the tree, and the cost grew with the square of the data.
The scan now sorts its finds in runs of 64 MiB in a temporary file, and merges those into the tree in order. A range that has no rows is searched once, and not for each key. We did not time those two apart.

**A scan of all keys still takes about five times as long as a dump**, without its fixed wait. It writes each value three times (the runs, SQLite's log and the tree), and reads the tree once more to find the keys that are gone.
To match a dump, the sorted runs would have to be the values' format, as in a log-structured merge tree.

## The rate

This host's cluster could not make a million spends a second. So the ledger was stopped, `valkey-benchmark` sent 1.8M `HS.INCRBY`s with ids, and the ledger was timed from its start until it was healthy.

| Keys | Stored after, s | Reading, µs a change | Storing | Folding |
|---|---|---|---|---|
| 20,000 | 1.8 to 2.1 | 0.3 to 0.5 | 0.4 to 0.5 | 0.3 |
| 2,000,000 | 1.9 to 2.5 | 0.5 to 0.6 | 0.5 to 0.6 | 2.5 to 3.2 |

Each is a thread of its own. With its start, and a fifth of the time spent waiting for a core, the ledger stored 0.7M to 1M changes a second. By its CPU, storing could take about 2M.
**Folding is the limit when few changes share a key**, as with frequency caps: 310,000 to 400,000 changes a second. Beyond that the feed stays durable, but outgrows its retention. `--part` shares the work out.

Commit 15ed059b kept a fold's keys inline, sized each buffer beforehand, and spared each page a copy. In alternate runs with 2M keys, folding took 5.6 and 5.8 s against 5.3 and 5.7 s, and storing 1.0 s either way. **No gain showed**, so it was undone.
What is left is a search and a replacement in SQLite for each key, which [bundles](../design/recovery/bundled-rows.md) have since removed.
