# A wiped segment lost a dead node's last writes

Date: 2027-01-08

The developer who fixed [the first half](blank-replica-ends-a-log.md) found it in the simulator. A tester of the core then found a third form on real processes.

## How it showed

- A segment was all zeros on one server, its other server was away, and its steward died. The recovery dropped acknowledged writes.
- In the same state, a stale table turned current without the changes of a node that had left.
- The tester zeroed a segment from its last batch to its end, restarted its other server and killed the steward. An acknowledged `SET` read as the old value, and `status` was healthy.

## The cause

Nothing outside a segment said that it had been given a footer. So a replica that had lost its footer looked like one that never had any, and a reader had to guess.
It could not wait, since every node has spares and one dead server would then have stopped all recoveries.

## The fix

A steward writes an empty footer to both replicas of each new segment, and then proposes `Footed`. It appends only to segments that the map has as footed. The decision of a tail makes its copy footed.
The reader takes a footed replica with no footer for damaged: it waits for the other, or reports a loss if that is gone. A segment that is not footed has no batch that counts, so nobody waits for it.

That cured the catch-up too, so the second proposal that we had sketched, to seal blank segments and not keep them, was not needed. The catch-up lost its guesses about who is a member, and skips its own open segments with no missed change.

The set is a field of its own and not a `Mark`, since lookups search the marks and find them empty.

## What failed

A first footer that is under way when its link breaks may arrive after later ones, so its segment is closed. The first version did that at once and without limit.
`appends_that_keep_failing_leave_no_segments_behind` caught it: with links that kept breaking, closed segments piled up. First footers are now spaced out after failures, as appends are.

## The tests

- `a_recovery_waits_for_the_other_replica_of_a_segment_that_is_all_zeros` and `a_stale_table_does_not_catch_up_on_the_blank_replica_of_a_node_that_has_left` in `tools/sim/tests/simulate/damaged_logs.rs` were expected to fail, and now pass unchanged. Both fail at seed 0 if the reader ignores the map.
- `a_last_replica_whose_end_is_wiped_is_a_loss_and_never_an_old_value` there is the tester's form. The tester's script now gets `DATALOSS`.
- `a_spare_that_has_no_footer_yet_does_not_make_a_recovery_wait_for_a_server` there, and `the_copy_of_a_tail_is_footed_from_its_decision_until_it_is_sealed` in `crates/control/src/state/tests.rs`.
- The simulator no longer undoes damage that leaves a replica with no trace of its use. 5,000 seeds with `--damage` pass so, and 1,000 without.

`a_wiped_server_does_not_get_the_records_on_an_absent_one_freed` relied on this bug: it wiped a server with the other away, and expected the recovery to go on.
It now leaves the footers of the dead steward's open segments. The sealed ones, which it is about, are still all zeros.

Two other tests had reached their paths by luck, and no longer did:

- The expected failure of `a_recovery_that_waited_for_a_cut_server_gets_nobody_evicted` rested on seed 883. It is now a script of the cause, which fails in about half of its seeds. That bug is still open.
- `an_index_that_outlives_its_tables_never_calls_a_lost_key_absent` reached its path in 2 of 71 seeds before, and in none of 375 after. Its tables are now written slowly, and 18 of 20 seeds reach it.
  Neither form of it fails if a round is made to pass over shards with lost tables, which was the bug that it was written for.

## What it costs

- A new segment can be used one round trip to the pool and one commit later. Spares hide that, but not for a node's first segment, nor in a pool so short that a steward has no spare. We did not measure the rate of writes.
- Each allocation takes one more proposal, which waits for other routine steps unless the steward has no spare.
- A spare's footer now matters. If more than one bit of it is damaged, and its steward dies while its other server is away or lost, the recovery waits or the shards answer `DATALOSS`.

## What it leaves

Logs of 0.1.0 and 0.2.0 have no footers. In the one recovery that reads them, zeros over the end of one replica are noticed only if the other answers.
