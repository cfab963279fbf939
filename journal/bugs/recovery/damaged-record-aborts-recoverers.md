# A damaged record in a tail aborted every recoverer

Date: 2027-01-07

A tester of damage in the pool flipped one bit in one replica of the last record that a steward had logged, and killed it. The three other nodes aborted one after
another, and again after a restart.

A batch's checksum covers its head and trailer, but not its records. The recovery took a good head for proof that the records were good, and asserted so.

The [reader of logs](../log/damaged-batch-ends-the-log.md) now checks every record, takes each from whichever replica has it, and mends the other.

| The other replica | What follows |
|---|---|
| Has the record damaged too, or is gone | The tail gets bytes that fail their checksum in its place, so that key alone answers `DATALOSS`. |
| Has no sign of the batch | The batch was never committed, and the log ends before it. The key keeps its old value. |
| Is silent | One flipped bit in a record of up to 4 KiB is found by trying. Otherwise the recovery waits for that server. |

Pointing the slot at the damaged record, and going on, was considered for the last case. But the batch may never have reached the silent server. The key would then be
lost through damage to one replica, though its last acknowledged value is intact. Waiting costs the availability of the node's shards instead.

The simulator's tests are `a_recovery_reads_past_damage_in_one_replica_and_mends_it` and `a_record_that_is_damaged_in_both_replicas_does_not_take_the_tail_with_it`,
which failed before, the second with the very panic, and `one_flipped_bit_does_not_make_a_recovery_wait_for_a_server`.
