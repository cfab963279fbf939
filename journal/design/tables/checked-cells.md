# A check of 64 bits in each cell, and one home bucket

Date: 2027-01-08

## The problem

Pool format 3 gave a slot eight check bits, and nothing tied them to a place. An unused slot was the same 16 bytes everywhere, so its copy over a key's slot passed.
With both servers up and `status` healthy, a confirmed key then read as absent, in three runs of three for one of the two tables. Noise passed once in 256 times, and 350 lines tried to tell which of two passing slots was true.

Lookups are about to go straight to the tables, which makes that worse and adds three wishes. A lookup should take one small read. A version should be able to hold a batch number. A blind put should not have to read the old record.

## The options

| Option | Bytes a key | Read for a lookup | Swap bytes for a put | Verdict |
|---|---|---|---|---|
| Format 3: two buckets of 16 slots | 21 | 2 × 256 | 64 | No room for a check |
| A digest for each bucket, with 12 to 14 slots, swapped whole | 40 to 46 | 128 | 768, with the replies | Writes to one bucket depend on each other, and replay must go by bucket |
| Cells of 24 bytes, with no proof of the key | 48 | 192 | 144 | Every put reads the old record for good |
| Cells of 32 bytes, two choices | 43 | 2 × 256 | 192 | Two reads |
| Hopscotch or Robin Hood windows | About 40 | 256 | More, when slots move | Slots must move, which breaks logs by position and scans |
| **Cells of 32 bytes, one home and an overflow area** | 64 | 256 | 192 | Chosen |

All but the last were weighed on paper. By estimate a server's CPU comes out about equal for the digest and for separate cells, so independence decided: one swap still changes one cell, and logs, replay and catch-up stay by position.

The size of the read was measured in a model of the auction traffic with real sockets and tables, in six runs of 2 s each. Its swaps had 16 bytes, so the digest's longer ones were not measured.

| Reads for a lookup | Share of a server's core, 40 bidders and 12 servers at 9M lookups/s | p50 in ms, 2 servers at 4.17M |
|---|---|---|
| One of 128 bytes | 0.52 to 0.58 | 1.28 to 1.34 |
| One of 256 | 0.53 to 0.61 | 1.28 to 1.62 |
| Two of 256 | 0.59 to 0.69 | 1.8 to 5.2, and one run collapsed |

## When to grow

A small simulation inserted random tags. The table has the keys for each bucket at which an overflow bucket first got so many keys: the least and the median of 100 runs, or of 3 for the largest. The share outside their homes is the median run's.

| Buckets | Overflow area | 4th key | 5th key | 6th key | First failed insert |
|---|---|---|---|---|---|
| 64 | 1/9 | 4.6, 5.4 (5.8%) | 5.1, 5.8 (7.5%) | 5.4, 6.1 (9.7%) | 6.4, 6.9 |
| 1,024 | 1/9 | 4.4, 4.9 (3.1%) | 4.9, 5.3 (4.5%) | 5.3, 5.7 (6.9%) | 6.4, 6.6 |
| 16,384 | 1/9 | 4.2, 4.6 (2.8%) | 4.8, 5.1 (4.3%) | 5.3, 5.5 (5.9%) | 6.3, 6.4 |
| 1,048,576 | 1/9 | 4.1, 4.2 (1.8%) | 4.8, 4.8 (3.5%) | 5.3, 5.3 (5.2%) | 6.3, 6.3 |
| 16,384 | 1/17 | 3.9, 4.3 (1.6%) | 4.5, 4.8 (2.7%) | 4.9, 5.1 (3.4%) | 5.8, 5.9 |

Churn is worse than growth, since a key that overflowed stays out when its home empties. Here a random key was replaced by a new one 20 million times, in 16,384 buckets.

| Keys for each bucket | Bytes a key | Outside, fresh | Outside, churned | Inserts that were a 5th key | Failed inserts |
|---|---|---|---|---|---|
| 3 | 85 | 0.3% | 1.5% | 0 | 0 |
| 3.5 | 73 | 0.8% | 2.9% | 0 | 0 |
| 4 | 64 | 1.5% | 4.8% | 2,149 | 0 |
| 4.5 | 57 | 2.6% | 7.3% | 204,169 | 0 |
| 5 | 51 | 4.0% | 10.1% | 645,266 | 29 |

So tables are made for four keys a bucket, and grow by half at an overflow bucket's fifth key. That signal needs no count of the keys, which a steward of a pooled shard lacks, and it answers to churn by itself.
A growing table runs from 3.4 to 5.1 keys a bucket, with about 2% outside on average, and has a quarter more room left when it starts to be rebuilt. The fourth key would make some tables grow at just over their expected size.
A table of the expected size whose keys are all replaced does grow once, to 96 bytes a key.

## The steward's index

A mirror of the table would take 48 bytes a key without the checks, and nodes have 75 for everything. So a steward keeps runs of 128 positions: a bitmap, the used slots in order, and the versions of emptied ones (`steward/shard/run.rs`).
That is under 27 bytes a key in a unit test, and 8 more for each emptied position. An insert moves about 750 bytes, and an overwrite none. The planner counts 144 bytes a bucket, since it knows no table's keys.

## What went

- The guessing among passing slots, and the search for two flipped bits. One bit is still put right, by 256 tries. Two would take 18,500 hashes for each damaged cell, and a wiped page has 512. Such a cell in a last table is now awaited, like any other damage.
- The check that a slot's segment exists, which only made up for the short check.

## What the first design missed

- The check was to be bound to the tables' birth. A repair of one replica gives the tables a new birth and keeps the other's bytes, so they have a separate generation.
- A lost slot took its version from the damaged bytes. Noise would now overflow a version that never wraps, and zeros gave version 1, which an old entry in a stale table's log could outrank. It comes from the map's version now.

No check can tell a cell from its own earlier content. Memory does not fail that way, and a swap that is lost with its link is sent again.
