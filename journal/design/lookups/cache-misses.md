# Where a node's own time went

Date: 2027-01-05

## The problem

The profile by function was flat, and we had concluded that nothing was left. By instruction it was not: 70
instructions had 49% of the node's and the generator's user time, and each was the first load of some
structure. Even a shard's row in the map missed, though all 1,024 rows are only 170 KB. Values stream through a
busy core at 600 MB/s, so its L2 cache turns over in about a millisecond, and the shared L3 in a few. A miss to
memory took 150 ns on this VM. User time was 740 ns a lookup on 26 one-core nodes.

| Share of user time | First load of |
|---|---|
| 7% | A copy's stripe, hash table and record, one after the other and behind a lock |
| 4% | The value cache of the key's shard, even for cold keys |
| 3% | The shard's and the segment's rows |
| 3% | The job, in a hash table of 160-byte entries, and the key's state |
| 3% | The allocator's free list |
| 4% | The benchmark's own ledger |

## What was done (4df5b71, e793b38)

- **Copies sit in sets of four**, whose place follows from the tag. One line says whether a key has a copy and where
  its record is, so a batch takes three overlapped rounds of misses and not 60 serial ones. Keys with no copy take no lock.
- **Each step over a batch prefetches for the next**: slots in a peer's frame, results in a server's, lanes in a commit.
- **A 512-bit filter** stands before each shard's value cache.
- **Jobs live in a slab**, so the memory in use is that of the jobs in flight.
- A relocated record is logged from the frame that brought it, and a batch is finished in place.

In the split shape, user time without cleaning was then about 370 ns a lookup on the asking side, 160 of them the
generator's, and 230 on the stewards. That is not like for like with the 740, since fuller frames overlap more misses.
The changes were not timed one by one: the host's noise ([cores](cores.md)) was larger than any one of them.

## What went wrong

**The sets lost a fifth of the hot keys.** Only 77% of hot features were answered by copies, against 96% before. The
200,000 cold budgets are each read a few times a second in all, which got them into the value caches, and every cached
key that is not written was granted. That was a tenth of all lookups. The old map had refused them once full; the sets
let them push out the hot set's tail. Now a lookup earns credit only if the key came up within about four lookups for
each place that a sharer has (c60da66). Grants fell from 10% of lookups to under 2%, and the share was back at 95%. The
old map did answer a few percent more lookups in all (32% against 27%), from those same cold budgets.

## What is left

The write path. With the cleaner at work an update costs a steward about 2.8 µs, its relocation included, and a
lookup about 0.12. So 3 updates cost more than 25 lookups.
