# Fewer stewards than nodes

Date: 2027-01-06

**The problem.** A node sends a frame to each steward that its requests touch, and a frame costs more CPU
than the lookups in it. With 40 stewards, an auction of 20 keys touches about 16, and each frame is nearly empty.

| Stewards, of 40 nodes on 12 memory servers, at 4M lookups a second | p50, ms | p99, ms |
|---|---|---|
| 40 | 20 | 128 |
| 13 | 12 | 29 |
| 8 | 21 | over the limit |

Each row is one run of 2 s with 3M keys, on a Zen 3. They show a trend, and do not locate the best number.

**The rule.** Of N members that could take shards, 12 or twice the square root of N are stewards, whichever is more.
The frames of each node grow with the number of stewards and each steward's work falls with it, so the best number
grows about as the square root. The other members are reserves. More are called in three cases.

| Case | Called |
|---|---|
| The stewards' budgets, less the largest, are under four thirds of the index | As many as that takes |
| The stewards stay over 70% busy for 3 s while the reserves are under half of that | A quarter more, except in a bulk load, which keeps any number busy |
| A steward dies, drains, is left out or is slow | One |

Whoever has shards is a steward, so a new leader finds the same set, and the stored state did not change. A reserve is
dealt a dead steward's shards whole, and the node that comes back is a reserve. That restart moves nothing.

**Not built.** The set never shrinks by itself, since that would move shards for no present need. A steward that was once
rescued as slow is replaced even if it keeps some shards, so on hosts that often stall the set can creep upwards.
When tables outgrow the stewards' memory, filling the new stewards moves shards outside the planner's ration.
