# Checking the tests that changed from 3378c6c9 to 70cbacdb

Date: 2027-01-10

A model that wrote none of them checked the changes to existing tests, checkers, excuses, cases of known issues and `.ci/run`, and then the new tests on real processes.
**This was by reading only.** Nothing was built or run, not even the remedies. The counts are the authors', and what is said of slow hosts is an estimate. The new unit tests and those of the control's model were not all read.

## Weaker, wholly or in part

| Test | Change | Verdict | What would make it as strict |
|---|---|---|---|
| `tables_that_would_fill_the_pool_wait_for_room` | After 2 failures in 9 runs it frees 9 MB, not 15. It also demands the new warning. | With 15 MB nearly all tables fit, so the test was wrong to demand that some wait. But no test on real processes now stays at the limit where the fix acts. Only one failure's message was kept, and it does not rule a crowded pool out. | Keep a run with 15 MB that allows either end, and demands an ample pool. |
| `writes_that_reach_only_the_last_server…` (new) | It counted every answer, and failed with the fix. It now counts only puts. | Weaker than as first written. An acknowledged spend or delete would pass. | Count every write that applied. |

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| `…dropped_before_it_has_seen_the_loss…` (new) | It leaves out keys that lie on all three servers. | Sound. Those were appended twice, and they are picked before the loss. It needs only one key to be left. |
| `short_pause_disconnects` | It fails its set-up after eight tries. | As strict |
| `expired_fields_keep_a_pool_full`, `restore_undoes_a_last_delete` | The first demands the `OOM`, and the second must always show. | Stricter |
| The simulator's excuses | `DATALOSS` needs earlier harm to the pool, and former tables need the leader's warning. | Stricter. Any server's crash counts as harm. |
| `.ci/run` | `oldest-cut-from-pool` runs alone. | As strict. Its load and limits are unchanged. |
| The coordinators' process tests, and those of freezes | New fields, hooks and arguments | As strict |
| The waits for a serving cluster and for a ledger | They allow keys that wait for a restore, and a scan that waits for it. | Sound. Health and the metric were meant to change. |
| The first three tests in `last_changes.rs` | They start over unless the right stewards ended. | Stricter, though a try that is thrown away is not judged |
| `the_logs_bear_out…`, `a_refund…`, `one_replica_of_a_log…`, one in `stranded.rs` | Further demands, or a mark less | Stricter |

## Tests that may fail by chance or on a slow host

The likeliest come first.

| Test | Fault | Remedy |
|---|---|---|
| `oldest-cut-from-pool` | It [falls short](../bugs/overload/slow-overwrites-on-a-busy-host.md) with 40% of four cores taken. Running alone does not give those back. | None in the test |
| `restarts_with_one_server_left`, `copy_in_a_seat_that_was_left` | Their keys share a segment, which must lie on the first server. That follows from the order in which the servers answer their first probes. | Spread the keys over several segments. |
| `replacing_anothers_restore_undoes_no_delete…` | The expected failure may not come if the ledger folds the delete before it sees the other restore. | Start the ledger after that restore. |
| `…dropped_after_a_pause…` | After a stall of 100 ms, its waker can block the process's alarm thread and not the node's. | Do not block there, and submit again. |
| `two_end_a_takeover…` | The one that dies may alone have the last entry, and the others then rightly wait. | Let the log come to rest first. |
| `a_wiped_log_that_is_kept…` | It waits for an exact count of evictions. | Allow more. |

## Tests that prove little

`firewall_resets_links_to_the_pool` reads no key. `join_before_names_resolve` also passes without its fix. `field_deletes_wait_for_room` takes any error for the bug, and `heavy-kill-while-cleaning` excuses any number of refusals.

## What was done about it

The run with 150 values is back as `tables_that_barely_fit_never_crowd_the_pool`, and passed 6 of 6. The count of writes on one server covers every change without an id. The remedies for the two cases about coordinators,
the takeover, the ledger's two tests and the dropped `Store` were applied.
Another model then read those edits and the later tests, and found no assertion weaker. Two set-ups are looser: `after_a_loss` has ten tries where it had five, and `copy_in_a_seat_that_was_left` repeats its `replace` for 60 s.
On its advice, `tables_that_barely_fit…` waits for a tight pool to be cleaned but fails on a crowded one, and `two_of_three_that_have_moved…` expects only its last step to fail.
