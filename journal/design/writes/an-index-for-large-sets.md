# Finding one member of a large set

Date: 2027-01-10

## The problem

A pipeline of 500 `SISMEMBER`s on sets of 98 KiB took [a hundred times as long as on Valkey](../../measurements/sets-rate-limits-and-sync.md#sets). A set is a list of its members, and each test searched it. `HGET` shares that code.

We had blamed the linear search alone. But `HGET` on a hash of the same length took a tenth as long or less. The search looks first for a name's two rarest bytes, by a table for English text.
In `000000000000last` it took two zeros for those, and so stopped at nearly every byte. Any name whose common part has digits or capitals, and whose own part has small letters, is such a case.

## Options

| Option | Why not, or why |
|---|---|
| A sorted encoding, or a directory in the record | It changes a stored format, and every write and patch would have to keep it up. Only this would let a cold test read less than the set. |
| Asking the steward | A proof and a hop for each test, and a hot set would load one node. |
| Rare bytes by a sample of the value itself | Chosen, for every search of 1 KiB or more. The sample is a 64th of the value, and at most 128 bytes. |
| An index that is built with each copy | A large value that is read whole, or changes often, would pay for nothing. |
| An index that searches earn | Chosen. A copy and the answers from it already share one value, and the index hangs on that. A value never changes, so its index cannot be stale. |

These are ns in a dev build on a busy Xeon, for 5,500 members. The search has the sample.

| Members | Search, present | Search, absent | Building the index | With the index |
|---|---|---|---|---|
| 16 hexadecimal digits | 7,700 | 10,300 | 91,000 | 42 |
| Numbers padded to 16 digits | 7,000 | 26,400 | 198,000 | 49 |
| Numbers of 4 to 8 digits | 19,200 | 9,700 | 130,000 | 42 |
| `segment:` and a number | 18,300 | 9,400 | 113,000 | 44 |

So the index is built at the ninth search, by the caller that makes it. It takes 6 bytes for each member, which the next lookup counts against the budget for copies. It also has the count, for `SCARD` and `HLEN`.
On these four shapes the sample gained nothing, and one of 128 bytes cost 0.1 to 0.3 µs. That is why short values have a shorter one.

## What it gained

These are medians in µs of `hotshard bench operations --each-ms 600`, for batches of 500 keys. The first two columns are dev builds on 8 cores of a busy Xeon, with an index from the fifth search. The rest is one run of a release build on a quiet 32-vCPU EPYC.

| Command | Value | Before | After | Port | Library | Valkey |
|---|---|---|---|---|---|---|
| `SISMEMBER` | 98 KiB | 223,767 | 1,884 | 2,666 | 412 | 798 |
| `SMISMEMBER` | | 124,312 | 2,377 | 3,045 | | 772 |
| `SCARD` | | 8,822 | 2,245 | 2,143 | | 499 |
| `HGET` | | 10,176 | 1,536 | 2,268 | | 792 |
| `SISMEMBER` | 375 B | 983 | 908 | 1,056 | 445 | 658 |
| `SMISMEMBER` | | 1,040 | 1,112 | 1,574 | | 1,086 |
| `SCARD` | | 770 | 756 | 934 | | 584 |
| `HGET` | | 871 | 832 | 1,033 | | 660 |

One `SISMEMBER` alone took 179 µs through the port, 161 through the library and 93 on Valkey at 98 KiB, and 209, 183 and 95 at 375 B.

## What is left

- **A set with no copy is still fetched whole.** The p99 of 500 `SISMEMBER`s was 24 ms, which is the first passes. A set that changes between most tests gets no index either.
- The port takes 5 µs for a key where the library takes under 1. It counts each value's whole length against the connection's share, which we suspect, but did not profile.
- A steward still searches and copies the set for each `SADD`.
