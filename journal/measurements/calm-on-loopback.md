# What credit, the new period and the queue of victims cost on loopback

Date: 2027-01-10

These changes were made for real networks. This asks what they do, all together, where nothing queues.

**At a light load, updates are a third quicker. At a moderate load, auctions are later. The highest rate that passes has not risen, and may have fallen.**

## Method

Commits `bd8873d4` (0.5.0) and `0b7ff8a3` ran in turn, three times each, in plain builds on a 32-vCPU AMD EPYC. Valkey Cluster, with 12 primaries, ran after each run of 0.5.0.

```sh
hotshard bench auction --keys 20M --duration 4 --warm-up 1 --ageing 2 --nodes 40 --memory-servers 12 --cores 32 --rates 1M,4M,6M,8M,16M
hotshard bench auction --keys 20M --duration 4 --warm-up 1 --ageing 2 --nodes 10 --memory-servers 3 --cores 24 --rates 5M,6.25M
```

Runs of 4 s are too short for a headline figure. The host kept the cores waiting for 2,198, 308 and 1 s in the runs of 0.5.0, and for 993, 1 and 0 s in the others.
So 0.5.0 has only one quiet run, and no gain here is beyond doubt. No answer was wrong.

## Results

A cell has the three runs in order, in ms. A dash means that the percentile fell on failed requests.

| Shape and rate | Store | Auctions' p50 | Auctions' p99 | Updates' p50 | Updates' p99 | Passed |
|---|---|---|---|---|---|---|
| 40 + 12, 1M | 0.5.0 | 15, 3.4, 2.1 | 59, 6.7, 3.8 | 47, 17, 9.7 | 111, 32, 19 | 2 |
| | New | 12, 2.4, 2.3 | 46, 4.9, 4.6 | 31, 6.9, 6.4 | 77, 15, 14 | 2 |
| 40 + 12, 3M | Valkey | 1,409, 3.3, 2.3 | 1,843, 6.1, 4.9 | 279, 11, 11 | 1,778, 20, 19 | 2 |
| 40 + 12, 4M | 0.5.0 | -, 3.8, 3.3 | -, 9.0, 7.3 | 1,196, 19, 18 | -, 41, 34 | 2 |
| | New | 311, 4.1, 3.8 | -, 11.9, 9.8 | 387, 17, 15 | 1,753, 37, 32 | 1 |
| | Valkey | 2,048, 6.5, 6.2 | 2,621, 20, 18 | 774, 14, 13 | 2,015, 38, 43 | 0 |
| 40 + 12, 6M | 0.5.0 | -, 6.8, 4.8 | -, 123, 29 | -, 29, 24 | -, 186, 68 | 0 |
| | New | 946, 8.8, 6.4 | -, 60, 19 | 1,049, 31, 24 | -, 99, 51 | 0 |
| 10 + 3, 5M | 0.5.0 | 1,286, 0.90, 0.95 | -, 1.5, 1.7 | 967, 2.9, 3.1 | -, 5.5, 6.0 | 2 |
| | New | 489, 0.85, 0.86 | -, 1.4, 1.5 | 487, 3.5, 3.5 | -, 5.5, 5.7 | 2 |
| 10 + 3, 6.25M | 0.5.0 | -, 1.2, 2.5 | -, 4.7, 27 | 1,147, 4.3, 7.6 | -, 9.9, 38 | 0 |
| | New | 926, 1.1, 1.1 | -, 17, 6.3 | 836, 4.3, 4.1 | -, 21, 11 | 0 |

| Offered at 40 + 12 | Store | Lookups completed, in millions a second | Updates completed |
|---|---|---|---|
| 8M | 0.5.0 | 1.4, 6.3, 6.8 | 0.25, 0.67, 0.76 |
| | New | 2.2, 6.8, 7.7 | 0.41, 0.87, 0.94 |
| 16M | 0.5.0 | 1.0, 4.1, 6.5 | 0.47, 1.15, 0.88 |
| | New | 0.8, 5.2, 5.9 | 0.35, 0.68, 1.04 |

Offered twice its capacity, the new build completes 77% of the lookups that it completes at 8M, where the aim is 90%.

The later auctions at 4M were not traced. More frames for writes and more relocations are the suspects, since both take the same thread as lookups.
