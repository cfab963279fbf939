# A home of three cells

Date: 2027-01-10

## The problem

A lookup brought 555 bytes into a bidder, and about 300 with tiny values. A cold key's home was a bucket of 256 bytes, of which it needs 32.
A memory server's one core is the store's limit, and it copies each of those bytes twice. The aims were 460 and 200 bytes, with a pool at most a tenth larger, and no more keys that *spill* out of their homes.
A spilled key that a reader has not yet learned of takes a third round trip.

## The options

A small simulation inserted random tags into 16,384 buckets of 256 bytes, and then replaced a random key by a new one eight times for each key. Each cell has the share of keys outside their homes in per cent, fresh and after that churn.
A ninth of the table was for overflow.

| A home | Bytes read | 102 bytes a key | 85 | 64 |
|---|---|---|---|---|
| A whole bucket, as before | 256 | 0.1, 0.6 | 0.3, 1.4 | **1.5, 4.9** |
| Half a bucket | 128 | 1.2, 4.0 | 2.2, 6.4 | 5.1, 12.2 |
| Any 4 neighbouring cells, the first free one | 128 | 0.8, 2.9 | 1.6, 4.8 | 3.9, 10.3 |
| The same, with the least harmful one | 128 | 0.3, 1.8 | 0.7, 3.5 | 2.3, 8.8 |
| The same within one bucket | 128 | 0.5, 2.6 | 1.1, 4.6 | 3.0, 10.0 |
| Any 3 neighbouring cells, the least harmful one | 96 | 1.1, 4.4 | 2.0, 6.9 | 4.7, 13.4 |
| **The same within one bucket** | 96 | 1.3, 5.0 | 2.4, 7.8 | 5.1, 13.9 |
| Any 2 neighbouring cells | 64 | 4.1, 10.5 | 5.9, 13.9 | 10.0, 20.9 |

Buckets of 128 bytes were the plan, and lost: at the same size and the same spills, homes that overlap read a quarter less. By estimate they would also have missed both aims, with 466 and 211 bytes.

Homes that cross buckets spill a sixth less, but a steward would then need two buckets for a home. Within one bucket, nothing changes for it but the choice of a free cell.
The bucket stays the unit of loading, mending, scans and losses, and a position in a log means what it did.

Another idea kept the table's size. A key whose three cells are taken would go elsewhere in its bucket. But over 5% of keys would then spill, and a reader could learn of them only by sweeping the whole table. It was not built.

## What each part gains

These are for homes of three cells in one bucket, at 96 bytes a key.

| Which free cell a new key takes | For overflow | Outside, fresh and churned | Keys a bucket when it grows |
|---|---|---|---|
| The first | 1/13 | 2.6, 6.8 | |
| The one that its tag picks, or the nearest | 1/13 | 2.2, 6.5 | |
| The one in the emptiest homes | 1/13 | 1.5, 5.4 | 4.0 |
| The same | 1/18 | 1.4, 5.2 | 3.7 |
| **The same** | **1/24** | **1.4, 4.9** | 3.5 |

Each home that has the cell counts as two to the power of its taken cells. Four to that power was as good, and three other spreads of homes over the bucket were worse.

With 1/24 a narrow table behaves as a wide one does with two thirds of the keys. It grows at 1.3 times its capacity, with 3% of its keys outside where a wide one has 5%, and inserts fail at 1.7 times.
So every rule about sizes is written in *capacity*, and the planner counts the same memory for each key as before. Our guess had been 1/18. A unit test showed that the index then outgrew what the planner counts.

## Both layouts stay

The map names each table's layout, which is three numbers. Tables of 0.5.0 are wide and open as they are.
A table changes its layout only together with its size, since a scan notices new places only by that. So a repair keeps it, and growing or shrinking converts it.

The wide layout is no leftover. A table of 1 GiB cannot grow, so it is wide, and a shard holds as many keys as before. A table that changes its size while the pool is short of room turns wide.

At first every new table was narrow. A test's cluster, whose tables had taken over half of the pool, then no longer formed, and nor would an operator's with such settings.
So tables are narrow only if all of them would take at most two fifths of the pool. That is their share with tiny values at 70% live, and the usual keys' is an eighth.

An upgraded pool whose tables never change their size keeps reading 256 bytes. To convert it unasked would take room that its operator has not planned for.

## Absent keys

An absent key already took two round trips, since its overflow buckets are read beside the circle. It now reads 608 bytes instead of 768.
Overflow buckets of four cells would save 256 more, which is by estimate 12 for the usual lookup. They would leave inserts less slack while a table grows, and were not built.

## Results

These runs had development builds on 8 cores of a very busy host, with 3 bidders, 2 servers and 2M keys, for 4 or 5 s. The bytes include the updates and the cleaning that a bidder stewards.

| Workload | Lookups a second | Bytes for each lookup, before | After | Batches with over two rounds in per cent, before | After |
|---|---|---|---|---|---|
| `auction` | 600,000 | 494 | 396 | 1.5 | 9.7 |
| `auction` | 400,000 | 474, 467 | 360, 358 | 6.3, 1.9 | 6.6, 4.6 |
| `tiny-values` | 600,000 | 313 | 190 | 4.5 | 4.7 |
| `tiny-values` | 400,000 | | 239 | | 14.3 |

The cleaner was at work in the last run, and not in the one with 190. Its reads probably explain the difference.

The last two columns settle nothing. Those batches took four to eight rounds on average, so the host's pauses made most of them, and a spill adds only one round.
Of three pairs on a quiet host only the first pair's figures were kept, by a mistake in the script. They had 13.5% before and 5.5% after, for `tiny-values` at 1.5M on 4 + 2.
The evidence that no more keys spill is thus the simulation above, and a unit test of the index. The gain at the pool slice was not measured.

## The cost

Tables take half as much again, which is 6.5% of the pool with keys and values of 375 bytes, and by estimate 22% with 40 bytes. Loading, rebuilding and repairing an index move half as many bytes again.
In a pool of the same size, less is left for records, so cleaning moves more of them.

### Small pools

The scenario `full-pool` must store 192 MiB in a pool of 384, and now comes close to missing that. The limit on live data counts tables in whole segments, and each takes 3.1 MiB from it. The reserve of that pool has not changed.
All 32 tables double in the second fill if it is slow, probably because the first one's tombstones are still there. Wide ones then take up to 8 MiB, which is two segments, and narrow ones up to 12.

| Least fill in MiB | Two or three runs at once on 8 cores | Five at once | Tables at the end of those fills, MiB |
|---|---|---|---|
| Wide, 41dea8a2 | 196.6, 197.6, 199.9, 202.2 | 194.6, 195.8, 196.8, 197.2, 199.2 | 7.8 to 8.0 |
| Narrow | 194.9, 195.7, 196.1, 196.1, 197.1, 197.5, 199.9 | 192.2, 193.1, 193.5, 193.7, 194.5, 194.5, 194.8 | 10.2 to 12.0 |
| Narrow, growing by half from 512 buckets on, 5257f0ac | | 190.8, 191.6, 192.3, 193.8, 195.9 | 8.1 to 8.5 |

The smaller step still needs the third segment, so it gained nothing and was dropped. In the first column tables stayed within two segments, and we did not explain its gap. Stewards report growth a segment at a time, so a fill overshoots the limit by a varying amount.
The next thing to try is to keep the tables of small pools wide. The simulator's pools and some tests' are small too, and must go on covering narrow tables.
