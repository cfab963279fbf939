# Bundling a ledger's rows

Date: 2027-01-10

## The problem

A ledger should take a million spends a second, and scan about as fast as a dump. It [folded 310,000 to 400,000 changes a second](../../measurements/ledger-scan-and-rate.md) when few shared a key, and a scan of all keys took eight times as long as a dump.
Each key was a row of SQLite's, which took a search and a replacement.

## Options

| Option | Why not, or why |
|---|---|
| A log-structured merge tree | Only this writes a scan once, and keeps a fold's cost apart from the number of keys. But snapshots for `restore`, atomic commits and the checks for damage would all be written anew. Not tried. |
| Bodies in a second table, by row number | The tree of keys would stay shallow. An old folder would have to be converted, with room for both forms. |
| Neighbouring keys share a row of the same table | Chosen. An old row is a bundle of one, so nothing is converted, and rows join as they change. |

A *bundle* has up to 2,000 bytes, under its last key (`ledger/src/bundles.rs`). A lone change costs a page either way. No other length was tried.

A fold's changes had gone through a hash table, with two allocations for each key, and then a sort that followed a pointer for each comparison. They now go into one buffer, and are sorted by seven bytes of their keys at a time, which also brings each key's changes together (`ledger/src/latest.rs`).
We did not time that apart from the bundles.

## Folding

A stopped ledger caught up with 1.8M increments with ids, twice. These are seconds of CPU of the thread that folds.

| Keys | Before, on a busy Xeon | After, there | After, on a quiet EPYC |
|---|---|---|---|
| 2M, in an empty folder | 3.29 (release) | 1.41 (dev) | 0.80 (release) |
| 2M, again | 5.71 | 1.55 | 1.30 |
| 20,000 | 0.63, 0.79 (dev) | 0.85, 0.72 (dev) | |

So one thread folds 1.4M changes a second or more on the EPYC, and the file is a fifth smaller. **That holds while a step's keys are a good share of all keys.** A step has about 2M changes, and rewrites every page that it touches. We did not run a folder of tens of millions of keys.

`tools/bench/ledger-lag` made 999,000 increments a second on 20,000 budgets for 6 s on the EPYC. The ledger stored all, with no gap, at 1.04 µs of CPU each.
The benchmark gives it one core, where the manual asks for two. **Its lag was 0.66 s at the median and 1.48 s at worst, so it missed its 1 s**, while the storing thread waited for that core 37% of the time. It was not run on two.

## The scan

| Build | Machine | Keys | Dump, s | Scan, s | CPU of the thread that stores it, s |
|---|---|---|---|---|---|
| Before | Busy Xeon, dev | 900,000 of 375 B | 1.2, 1.4 | 8.8, 11.3 | 3.3, 3.6 |
| Bundles | | | 1.1, 1.6, 1.3 | 7.4, 13.3, 9.1 | 2.7, 3.1, 2.8 |
| And sorting and merging on other threads | | | 1.8, 1.2 | 9.3, 8.4 | 2.1, 2.2 |
| The same | Quiet EPYC, release | | 0.7, 0.7, 0.6 | 5.3, 5.2, 5.4 | 1.9 |
| | | 3M of 40 B | 0.8, 0.8 | 6.2, 6.6 | 1.9, 2.0 |

**A scan is still not as fast as a dump.** About 2.4 s of it are the wait for writes that no steward noted, and the rest is four to five times a dump. On the Xeon, waits for a core hide whatever the wall time gained.
We had expected more of the bundles. With 375 bytes for a key, the time goes into moving bytes: a profile had a quarter in the kernel's fresh pages, and no function of ours over 2%. Each value is still written three times.

To drop the fixed wait, a steward would have to hold a scan's pages back until its earlier writes are published or given up.
