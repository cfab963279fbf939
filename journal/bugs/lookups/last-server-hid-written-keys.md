# With one server left, keys that were being written could not be read

Date: 2027-01-07

**Found by** a tester of the core.

**How it showed.** One of two servers died while budgets were being spent. Those budgets gave `TRYAGAIN` from then on, and so did every scan, so the last replica could not be dumped.

**Cause.** Their batches could not be committed, and a steward cannot take a batch back, since a recovery might still find it. Past their limits such writes block reads of their keys, scans and pair leases.

**Fix.** A recovery can now decide such a tail [with one server](../recovery/recovery-needed-room.md). So a steward in this state gives up its lease, departs and joins again. It stays if a recovery could not finish, or if only its memory has a shard's index.

**What we dropped.** Both of these would avoid the stall, and both add a second way to settle a write.

- Declaring the batches void in the map. The steward would have to roll back its slots, timers and ids.
- Committing them to one server and the map. Recovery would have to read the map as a log, and the writes still could not be acknowledged.

**A slip.** The node's audit allowed a pair lease to outlast the node's own only while it was leaving for good. The simulator failed on that at once.

**Test.** `writes_that_reach_only_the_last_server_are_settled_without_a_second`, in the simulator.

**Cost.** About 2 s after the second-to-last server goes, each steward that had a write under way rejoins. Its shards stall for that moment, and their indexes are loaded again.
