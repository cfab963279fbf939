# Nodes that had left for good kept the pool crowded

Date: 2027-01-07

**Found by** a tester of the Redis port and of the fixes for a crowded pool. No release has it.

**How it showed.** Eight nodes joined three stewards on 3 x 256 MiB, and were stopped a few seconds later. After 25 s the pool was at most 60% used and still `Crowded`.
It took no new key, and over half of 60,000 spends got `TRYAGAIN`.

**Cause.** [The fix for absent nodes](node-away-fills-pool.md) kept room for the most nodes that the cluster had ever had. We had counted that as a cost in room,
and had missed that it can put the ceiling under the data that is already there, so that ids are rationed for good.

**Fix.** The count falls again (`crates/control/src/tenure.rs`). Room for an nth node is kept for as long as the cluster had n nodes, plus 15 s, and for an hour at most.
Every coordinator times that, so it outlasts a change of leader, and the leader lowers the count through the log. It never falls below the coordinators' `--nodes`.

**What we thought of and dropped.**

- One fixed wait. A short one brings the older bug back whenever a host reboots, and a long one rations spends long after a short visit.
- One timer for the whole count. When visitors lapsed, it would also forget an old node that happened to be away. So each place has its own.
- To forget a node that leaves in order. A restart begins with the same signal.

**Tests.** `crates/control/tests/cluster/shrinking.rs`, and the unit test in `tenure.rs`.

**Cost.** The log has one more kind of step. A node beyond `--nodes` that is away for longer than its room is kept comes back as an added node does:
if a load has crowded the pool meanwhile, it takes from the room for ids, and many such nodes can make the pool `Full`.
The times are not stored, so a coordinator that restarts counts only what it has seen since. A cluster that shrinks for good waits up to an hour for its room.
