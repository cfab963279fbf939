# A damaged first batch got a live segment freed

Date: 2027-01-07

A tester of damage in the pool put 400 keys, flipped one bit in one replica of the open segment's first head, and killed the steward. All 400 keys answered `TRYAGAIN`,
and some read as absent once the segment's id was in use again. `status` was healthy.

The recovery [took the damaged batch for the end of the log](damaged-batch-ends-the-log.md), so the segment seemed to be an empty spare, and it had both replicas freed.

Now a segment counts as unused only if two replicas were read and neither has a sign of a batch. With one server silent or gone it is sealed instead, and the cleaner,
which walks the indexes, frees it later. That keeps a few spares for longer after a double failure.

`a_recovery_reads_past_damage_in_one_replica_and_mends_it` and `a_recovery_reads_past_a_head_that_is_wiped_in_one_replica` in the simulator's tests damage the first batch
in a third of their runs. Both failed before.

## A freed segment was taken for a lost one

The same tester read in the code that a recoverer took a segment that had left the map for one with both replicas gone, which makes all the node's shards `DATALOSS`.
It needs the task to go to another recoverer, which frees a spare, and to come back between two polls. Eight runs with real processes did not hit that, but a unit test
of the old code did. The reader now tells a freed or reborn segment from a lost one, and the recovery drops it:
`a_segment_that_is_freed_during_the_reading_is_not_lost` in `node/src/recovery/read.rs`.
