# Recovery needed free room and two servers

Date: 2027-01-07

**Found by** a tester of outages from recovery and free room.

**How it showed.** In three ways, each of which left a dead node's keys unreadable for good.

- With two servers, one server and one node died. A third of the keys gave `TRYAGAIN` until the server was restarted.
- In a pool of 3 x 128 MiB with under 1 MiB live, a steward was cut from a bidder for 3 s while a client swapped values of 16 KB. Half of the keys stayed unreadable.
- A full pool lost a server, and then a node.

**Cause.** A recovery had to copy the tail to fresh segments with two replicas. Only cleaning frees segments, and a round cannot end while a shard has no steward.
A larger reserve would only have moved the point at which this locks.

**Fix.** The map now refuses room that it cannot spare, and the recoverer then has the tail decided where it lies. Slots point into the dead node's own segments,
with a version one above the logged one, as in a copy.

The hard part is the last few batches. Seen from one server, a batch that was acknowledged and one that the other server never got look alike. Both must be kept,
and once one has been read it must survive the loss of the server that it was read from. So the recoverer writes those batches to both replicas again, and gives the
map the bytes for a replica that is out of reach. Any member writes them there when the server is back, and until then nobody reads that replica.

Stale tables found decided changes by the batch number of a copy. A tail in place has no such mark, so the map keeps its spans and epochs while its segments are kept.
Tails that an older release decided are copies, and are replayed as before.

**What we weighed and dropped.**

- *Deciding in place and leaving the rest to repair.* If the one server dies and the other returns, a value that was read is gone, within the promised failures.
- *Dropping the batches that cannot be shown to be on both.* That drops acknowledged writes, unless every commit waits for a second round trip.
- *Never copying.* Every loss of a server and a node would send megabytes through Raft and to every node. A copy also has compact replies, which every origin reads.
- Our first version wrote damaged bytes of a batch that did not count over a replica that had not been asked. A colleague's note on the log reader pointed that out.

**Tests.** In `tools/sim/tests/simulate/space.rs`: `a_dead_node_is_recovered_from_the_last_server`, `what_was_recovered_from_the_last_server_outlives_it` and
`a_dead_node_is_recovered_in_a_pool_with_no_room_for_a_copy`. 2,000 of the simulator's `--scarce` plans decided 1,536 tails in place. The model node of the coordinators' tests asked for
room for ever, and now decides without it after a refusal, as a real node does.

**Cost.** Without room, a recovery takes one or two more commits. The last writes of a dead node can now reach the coordinators' disks, and every node's copy of the map.
That happens only when a replica is out of reach and no copy can be made. The map has two more tables, and there are two more proposals.
