# Hashes and atomic lists

Date: 2027-01-06

A profile is read whole in each auction and changed seldom, and a frequency cap needs an increment and an
expiry as one change. Neither fitted a store of strings. None of the choices below was timed against its
alternative.

**A hash is one record.** A key for each field would turn one lookup into many, and the fields would not
be one linearizable value. As one record, a hash uses the read path of a string, copies included. The price
is that each write rewrites all of it, so it is bounded at 1 MiB.

**Fields lie in the order of their insertion, with no index.** A sorted index would add four bytes to each
field and a sort to each write, and a reader has to check the sum of the whole record anyway. A search for
many names builds a table first, so its time stays linear.

**A list is one write.** The steward already applied a key's queued writes as a group and logged one
record. A list is applied to a draft of the key's state, so that one which returns too much, or goes through
more than 16 MiB of hash, changes nothing. Without the second bound, 10,000 steps on a large hash would hold
the node's thread for longer than its lease.

**The steps' results are encoded in the outcome's `old`.** A field of their own would make every outcome
larger. `Write` is still 72 bytes and an outcome 40.

**Fractions are added in software 80-bit floating point.** With `f64`, 0.1 and 0.2 make
0.30000000000000004, where Valkey's users see 0.3. `rustc_apfloat` gives Valkey's digits on any machine.

## What hashes cost

`auction` and `auction-hashes` ran three times each, in turn, on commit 4f03ca2 and 24 of an AMD EPYC's 32 hyperthreads.

```sh
hotshard bench WORKLOAD --nodes 10 --memory-servers 3 --cores 24 --keys 10M --duration 5 --warm-up 1 --ageing 1 --rates 2M,3M,10M
```

| Rate | Figure | Strings | Hashes | Medians |
|---|---|---|---|---|
| 2M | CPU for a lookup, ns | 8,367, 8,393, 8,387 | 8,608, 8,622, 8,578 | +3% |
| 2M | p99, ms | 1.54, 1.60, 1.48 | 1.62, 1.62, 1.47 | +5% |
| 3M | CPU for a lookup, ns | 5,974, 5,989, 5,990 | 6,059, 6,178, 6,059 | +1% |
| 3M | p99, ms | 1.95, 2.00, 1.82 | 2.13, 2.26, 1.82 | +9% |
| 10M | CPU for a lookup, ns | 3,606, 3,287, 3,246 | 4,042, 4,160, 3,496 | +23% |
| 10M | The same, less the generators' own | 2,486, 2,278, 2,252 | 2,624, 2,656, 2,327 | +15% |
| 10M | Lookups answered a second | 4.93M, 5.55M, 5.55M | 4.60M, 4.53M, 5.26M | -17% |

The aim was at most a quarter more. The first two rates say little about it, because a node's thread takes its whole core at both.
The overload is the real test, and it is noisy: the ranges of the two workloads overlap. About half of the difference there is the
generators', which cut each value into fields and check it again.
