# Checking the changed tests

Date: 2027-01-09

Someone who wrote none of them checked the changes to existing tests, scenarios, checkers, excuses and `.ci/run` from fb7ca534 to 6c6d14b9.
**This was by reading only.** Nothing was built or run, so the counts are the authors'. The new tests since 74cf025f were read too, and most of the earlier ones, but not the simulator's.
The verdicts describe 6c6d14b9.

## The marks of known issues

Eleven limits in seven of CI's scenarios are marked. The form is right: no limit, step, load or seed changed, each miss is printed, all other checks still fail CI, and the README has each bug.
But a mark passes a miss of any size, so it also hides a new bug. A second, unmarked ceiling on each figure would stop that.

| Scenario | Marked | Verdict | What would make it as strict |
|---|---|---|---|
| `overload-and-losses` | Every request ends in 2 s. | Weaker. It rests on one miss of 93 ms on four cores. | A ceiling, and then the fix |
| `sharer` | A hot write takes 20 ms. | Weaker. That is its purpose, and now a write may wait 2 s. It passed all 8 recent runs. | No mark, or at least the 100 ms that `cut-off-sharer` keeps |
| `cut-off-sharer` | The same | Weaker, but bounded. It passed all 8. | No mark |
| `silent-owner` | Three limits | Wider than the evidence. It passed all 8, and nobody knows which of the two late shares was missed. | No mark on `all.late_share`, and ceilings |
| `slow-node`, `slow-server` | All their limits on lookups | Justified on four cores only. They would now pass if every key were late. | Ceilings |
| `repair` | Both p99s | Justified by earlier runs | Ceilings |

## Other changes since 74cf025f

| Test | Change | Verdict | What would make it as strict |
|---|---|---|---|
| `reads_that_are_costly_but_short…` | Its 1 s is of the port's CPU time. | Justified, but weaker. A port that blocks or sleeps passes. | Wall time, less the thread's time in the run queue |
| `budgets_deletes_and_ids…` | `DEL` need not be refused before a restore. A plain restore over a dump must fail. | Follows the new rules. A new test shows that such deletes stand. | |
| Three more tests of the ledger, and `is_refused_as_lost` | Another message, `--stale`, and a repeat on `TRYAGAIN` | As strict. Only `DATALOSS` counts as refused. | |
| The ledger's unit tests | Blocks are 100 s older, and a stale folder replaces a doubtful value. | Follows the new rules | |
| `status_warns_while_the_pool…` | It fills 33%, not 35%. | Justified, if two servers would refuse keys at 35%. No test shows that, so a warning that is too eager passes. | Assert that a drain for which no room is shown does crowd the pool. |
| `refuse_lost_ids` | A second rule is off. | Sound. The same seed must pass with only that one off, which has its own test. | |
| `one_replica_of_a_log_without_footers…` | It no longer demands the older balance, which is now an expected failure. | Justified: it asserted a bug. For 0.1.0 any number now passes. | Allow only 900 or 1000. |
| Two tests of the port's buffers | A clock that ignores starvation | As strict on bytes | |
| `files/tests` | More values count as harmful. A size and a version rose. | Stricter. The old ones asserted a bug. | |
| Upgrades, replay, twins, alerts, the model node, SIGHUP | 0.4.0 and further checks are added. | As strict or stricter | |

## Changes from fb7ca534 to 74cf025f

| Test | Change | Verdict | What would make it as strict |
|---|---|---|---|
| `the_check_fails_from_the_moment…` | It passes if the stopped node was evicted. | Weaker, and no longer justified. The check now waits for an evicted steward, and this would hide a relapse. | Remove `is_over`. |
| The runner's watch on the host | A real-time thread's waits are excused too, up to the kernel's stolen time. | A wider excuse, though a measured one | Print them, and excuse nothing for them. |
| `short_ms`, `stale_ms` | Timed by the clock, less any core's pauses | Stricter on a calm host, weaker on a busy one | Judge them without the discount. |
| Timed scenarios and known issues | Cores are kept awake, and the tightest scenarios run alone. | Easier conditions with the same limits. No timed run has sleeping cores. | One such run |
| The auditor in `state/tests.rs` | A server that is down needs no barrier yet. | Sound. It is demanded when the server is up, and before any reuse. | |
| The simulator's check of the group | Counts and scans may be refused while a damaged log waits. | Justified and narrow | |
| The simulator's excuses | `DATALOSS` is allowed in plans with an operator. A lone pause excuses less. | Stricter for the old plans. The three new ones allow it at any time. | End that excuse after the acceptance. |
| `ForwardOnly`, `WholeCircle` | A second rule is off. | Sound, as above | |
| `writes_alone_are_paced_only_in_bulk` | 140 rounds, not 110 | Follows the design, in which a round may begin a quarter early | |
| `one_cut_link_evicts`, `cuts.rs`, `late-writes` | A scenario replaces the case, and more links are cut where a relay would help. | Stricter | |
| `floors.rs`, `links.rs`, `tables.rs`, `ids_refused_after_move` | Expected failures must now pass, or bounds are tighter. | Stricter | |
| The history checker, the benchmark's judge, the reader's and the port's tests, two set-ups | New commands and interfaces, and fewer races | As strict | |
| CI's jobs | They run side by side. | Every program still runs. | |

## Tests that are unsteady or prove little

| Test | Fault | Remedy |
|---|---|---|
| `a_pool_that_takes_no_more_keys_comes_through` | It failed 11 of 30 runs on busy cores, and once in CI on idle ones. The bug is open, with no mark and no row in the README. | Fix it, or mark only the first repeats and list the bug. |
| `last_indexes_pass_from_node_to_node…` | It failed 1 of 30 runs with pauses, when a drain was refused for another reason. | Trace it. |
| `what_is_written_after_a_lost_page…` (new) | It checks the rescued page only if the kills took under 1 s and one node was evicted. | A script in the simulator |
| `every_reply_is_right_through_two_losses…` (new) | A spend may get `DATALOSS` in any phase, and half of the keys may refuse spends at the end. | Forbid it until the first loss, and between the first restore and the second loss. |
| Three new tests in `last_index.rs` | Their checks of keys pass if no key outlives the two servers. | Assert that some do. |
| `a_paused_load_undoes_no_write…` (new) | It passes if the pause meets no write under way. | Assert that it met some. |

## Promises that became weaker

| Promise | Now |
|---|---|
| `restore` undoes no delete (74cf025f), and replaces no live value. | It may undo the changes of the last second, if the loss takes their steward too. |
| A key that outlived some of its ids may answer `DATALOSS`. | So may any key whose ids may be missing, as after a second loss within a minute. |
| Damage is noticed. | Not if both tables of an earlier release are damaged, or the last one is and is accepted. |

## What was done about it

Each mark in CI now has a ceiling, above which the miss fails CI: 2.5 s for a request, 100 ms for a hot write, 20 ms for a p99, and 15% for late keys. The test of `status --check` lost its excuse for an evicted node,
and the accepted log may give only 900 or 1000. The other findings stand.
