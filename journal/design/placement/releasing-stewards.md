# The number of stewards follows the load

Date: 2027-01-10

## The problem

[More stewards are called](fewer-stewards.md) when they are busy, but none was ever released. So one peak of writes left every node sending to all of them for good.
And a reserve was not called while its own lookups kept it busy, though with [a second thread](../lookups/two-threads.md) those take nothing from stewarding.

## What the number costs

Full shape on a 32-vCPU AMD EPYC, with 8M keys, for 3 s at each rate, once each. Readers were detached, with connections of their own. A cell has the auctions' p99 and the updates' p99 in ms, and the nodes' cores.

| Stewards | 4M | 6M | Frames between nodes for a lookup, at 4M |
|---|---|---|---|
| As many as 20% of the data's size in even budgets calls for | 8.8, 22, 20.0 | 13, 44, 20.2 | 0.067 |
| 10, with memory for the whole index | 9.5, 33, 16.9 | 35, 287, 18.9 | 0.028 |
| 10, with even budgets, so most shards are pooled | 25, 408, 18.5 | 76, over 2,000, 20.5 | 0.022 |

Ten stewards save three cores at 4M, and are too few at 6M. **Giving up ownership to have fewer stewards loses at both rates**, since each write and relocation then reads its bucket first. So memory still sets the least number.

## The rule

| Step | When |
|---|---|
| A quarter more | As before. If most stewards' readers are detached, the reserves' own load does not count. |
| Up to a quarter fewer | For 60 s there have been lookups and no refusal, the rest would use under half of the time that calls for more, and they have memory for five thirds of the index. |

Those that are released take no shards and give theirs away one node at a time, so no shard moves twice in a step. Each call that follows a release doubles the 60 s, up to an hour.
A set that is within a quarter of the least number stays, so a restart in a cluster of 13 releases nobody.

This ran only in the coordinators' model of 40 nodes. There a peak calls 20 or more stewards, a lull of four minutes leaves at most 12, and after a second peak the first release takes two minutes.
