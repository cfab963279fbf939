# A steward's time for each write

> Partly replaced by [batches-and-cycles](batches-and-cycles.md). Writes are now taken a batch at a time.

Date: 2027-01-06

## The problem

Under `auction` with processes sharing cores, a steward's code took about 1,070 ns for each lookup that the cluster made, and three quarters of that was for writes
and relocations. No line had over 4%. Most were the first load of something: a shard's state, a boxed key queue of eight cache lines, or the hash table that a write
searched five times to find it. The aim was to halve the time for writes. It fell by about a third.

## How it was measured

Runs in turn differed by more than most changes, because the 32-vCPU EPYC machine was busy with other work. So two clusters ran at once on the same 14 CPUs, one with
each build: 9 nodes, 3 memory servers, 3M keys and 650,000 lookups/s each. `perf` sampled them for 3 s with frame pointers, and a sample counts if `steward/` is on its
stack. The kernel's time is left out.

The rest of the node's thread then agreed within 5% between the two. The write path still varied by about 12%, we think with how much each cluster was cleaning.
The table leaves out two pairs of the first and last builds: 926 and 783 with both clusters overloaded, and 1,408 and 685 where the second did a third less other work.

## What each change gained

Figures are ns for each lookup, before and after, and each is one pair of clusters.

| Change | The steward in all | The part that it is about |
|---|---|---|
| Use a committed batch's buffers again (cb10f5f) | 1,315 and 1,368 | The allocator: 60 and 36 |
| Order a shard's state by use, and load it a stride ahead (b7e1436) | 1,476 and 1,392 | Lookups: 317 and 226 |
| Key queues of four lines in one array, named by place and loaded a stride ahead (ae49b42) | 1,440 and 1,014 | |
| End upkeep with the relocation, without a second search (5a1261c) | 1,088 and 1,062 | |
| Load ahead in walks, and evict a quarter as often while there is room (c809df1) | 1,179 and 1,020; 909 and 1,038 | Cleaner, review and evictor: 142 and 90, in different runs |
| **All, with the claims below** | **1,555 and 1,077; 1,308 and 979** | Lookups: 326 and 255; 272 and 223 |

Only the key queues stand clear of the noise in the first column. Their row is from an earlier form, which kept a `HashMap` from key to place and took five lines.
In that form the search on closing a queue missed twice, and could not be asked for ahead. So the table now chains its places from an array of heads.
The two forms were not compared directly. With the two changes before them, the first gave 1,355 and 1,123, and the second 1,365 and 894.

## What did not help

**Claiming a batch's next kilobyte ahead of each record** (3f9eaf2, since removed). A record's checksum seemed to wait for its copy to reach cold lines. The pairs were 1,077 and 1,101,
then 1,103 and 1,086, and the time in the batch's own code stayed near 80. That commit also spared one-byte numbers a call to `memcpy`.

## Why the cleaner moves over one record for each put

With 60% of the pool live, theory gives 0.5 to 0.75 relocations for each put, and we saw 1.3 to 1.6. We guessed at two causes, and both were wrong.

- **That a short run only sees the first pass over data of one age.** In runs that overwrote the keys two or three times, it stayed between 1.2 and 1.6.
- **That taking victims from the stewards in turn picks dense ones.** With `LESSER_GAIN` at 0.99 in place of 0.5, two clusters side by side moved 18.8M and 18.9M records.

Those runs had 5M keys in 820 segments, and 93% of the pool was in use, because puts came faster than the cleaner could follow. Arithmetic accounts for the figure:

| | Share of the pool |
|---|---|
| Live records, as the benchmark counts them | 61% |
| With their padding and their updates in the trailers | 65% |
| Sealed segments: what is in use, less an estimated 4% each for tables and open segments | 85% |

The sealed segments are thus 76% live. Under uniform overwrites the emptiest are then 57% live, which is 1.3 relocations for each put. The reserve and the open segments
are counted in segments, so a larger pool should need fewer. We did not measure one.

## What is left

Each of these is 20 to 45 ns of about 1,000: asking for a lookup's two buckets, the search of a shard's value cache, and copying batches to the pool's links.
Decoding a put's value into a `Vec` of its own takes 45 more, outside the steward. A relocation still takes the general path, and a swap's token is still the largest `Purpose`.
