# Checking the tests that changed from 62c56cb5 to fddb7634

Date: 2027-01-10

A model that wrote none of them checked the changes to existing tests, checkers, excuses and cases of known issues, and then the new tests on real processes.
**This was by reading only.** Nothing was built or run, so the counts are the authors', and what is said of slow hosts is an estimate. The new unit tests beside the code were not all read.
No scenario's file and no line of `.ci/run` changed.

## Weaker, wholly or in part

| Test | Change | Verdict | What would make it as strict |
|---|---|---|---|
| `the_logs_bear_out_the_last_tables…` (new) | It waited for a healthy cluster, and failed 3 of 12 runs. It now waits only until the tables are believed. | Weaker than as first written. The test was changed for a failure whose cause is unknown. The README has the bug, but no test shows it. | Fix the crowded pool, or keep the old wait in a test that is marked as a race. |
| `an_accepted_log_without_footers…`, `one_replica_of_a_log_without_footers…` | The expected failure is deleted, and the other test accepts with `give-up`. | Stricter for the default and `give-up`. But `keep` can still turn 900 into 1000, and no test runs it on a wiped log now. The saved file need only name the key. | A third run with `keep` that allows only 900 or 1000, and a check of the saved value |
| The simulator's probes under cuts | Only the shards that lack a record are excused. Those that await a log's other replica now count among them. | Stricter on the other shards' answers, and the new excuse matches the check of the group. Weaker on time: a shard that lacked a record at any probe lifts the deadline of all probes. Before, only the state at the end did. | Keep the lacking shards with each probe. |
| The simulator's excuse for `DATALOSS` | The key's own shard must have a loss in the map at some time. | Much stricter with an operator. Without one it is weaker in time, since it now covers errors from before the first fault. | Begin the excuse at the first damage or lost server. |
| `copies_beside_running_coordinators` | 16 keys that are read often, and a relapse fails CI. It reads once, where it tried for 3 s. | Stricter on the whole. But it passes if that one read fails for any reason, or if the copies take no write. | Read for 3 s again, and make "no write" a failed set-up. |
| `ids_refused_after_move`, and `run.py` | The load goes on until 24 million ids have applied, and they last an hour. Every case gets 900 s, not 300. | The verdict is as strict, on more ids. The old set-up measured the host, so replacing it was right. But the load may now be refused at any rate, where a tenth failed it. | Count the load's refusals, and allow a tenth. |

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| The runner's `evictions` | A pause of the host excuses only those within 2 s after it, not the whole figure. | Stricter. The time of one is known only to the two looks at the status around it, which lie far apart while none leads. |
| The simulator's other excuses | A lone table and a failure under cuts excuse their own shard. Two allowances for wall clocks are gone. | Stricter. A lost pair of replicas still excuses every key. |
| The simulator's probes | `WRONGTYPE` counts as an answer. | Sound. The check was wrong. |
| The simulator's feed | After a gap it must be whole, but for the shards that the ledger doubts. | Stricter |
| The simulator's twins and operator | They know stubs, and slots without records. A segment twice on one server fails. | As strict. The operator believes every last table, so the audit runs only on real processes. |
| Slow coordinators in the simulator | Up to 200 ms, not 150 | Stricter |
| `an_eviction_with_no_write_under_way…` | The old plan must reach a sole bequest, and a new one a late bequest. | As strict. Both paths are demanded, and the old plan is kept. |
| `rejoin_to_bequeath` | A second rule is off. | Sound. That rule has its own test. |
| `a_pool_that_takes_no_more_keys…` | No repeat may be refused. | Stricter |
| `long_text_replaces_a_counter` (deleted), `small_transactions_are_refused` | The fixed parts moved to `files.rs` and `bursts.rs`. | Stricter, since they must now pass |
| Expected failures for a late node, fast puts, allowances, a doubled slot, a refund, and two of waiting for room | They must now pass. | Stricter. What is left of fast puts and refunds has new expected failures. |
| Six cases in `expected.toml` | They are listed as fixed. | Stricter |
| The tests of dumps, pauses, late ledgers and the ledger's folder, and the control's model | Further cases, messages and interfaces | As strict or stricter |

## Tests that may fail by chance or on a slow host

The likeliest come first.

| Test | Fault | Remedy |
|---|---|---|
| `ids_refused_after_move` | Its 0.5 s is wall time, and beside a compiler the wait was just under that. A giver must also stop within 40 s. It now stays for a slower load of ids, whose length was not measured. | Run it alone, and take the host's pauses off. Give the stop and the return minutes. |
| `the_logs_bear_out_the_last_tables…` | It waits for exact counts of evictions, in each release that it runs with. One more on a slow host makes it time out. | Wait until the killed nodes' ids have left the map. |
| `deletes_wait_for_ids`, `expired_fields_keep_a_pool_full` | They were races, and now fail CI. They need room to come back within 10 s and 30 s. | Run them on slowed cores before trusting them. |
| `a_pool_that_takes_no_more_keys…` | One `TRYAGAIN` fails it. Before its fix it failed 11 of 30 runs on busy cores. | The same |
| `the_forgotten_ids_of_budgets…` | Filling the pool and cleaning 1.2 million ids away share one wait of 60 s. | Give up only after 60 s without progress. |
| `a_refund_with_the_id_of_an_earlier_spend…` | The first 2,000 replies are kept even if some are errors, and the repeats can then never match. | Repeat the first round until it has no error. |
| `a_ledger_that_was_away_only_while_nodes_left…`, `short_pause_disconnects` | They start over without limit after an eviction, or after a pause that was too long. A slow host makes them hang, and the first hides a node that is evicted as it leaves. | Allow a few tries, print each, and then fail. |

## Tests that prove little

| Test | Fault | Remedy |
|---|---|---|
| `restore_undoes_a_last_delete` | It is marked as a race, so either outcome passes. Its ledger is killed before the delete, so it should always show. | List it under `always`. |
| `expired_fields_keep_a_pool_full` | The load ends after 35 s. On a slow host the pool is not full, and the case passes. | Demand the `OOM`. |
| `second_header_with_a_digit` | It passes if `load` fails for any reason. | Check the message. |
| `firewall_ends_a_last_index` | It passes if the steward stays for any reason, and reads no key. | Lift the firewall, and read the keys. |
| The first three tests in `last_changes.rs` | They compare with a count that may be none or all of the keys. | Assert none for the first, and some but not all for the others. |
| `a_ledger_that_was_away_only_while_idle_nodes_died…` | Any failure of `restore` counts as the expected one. | Match its message. |
| `a_refund_with_the_id_of_an_earlier_spend…` | Any error counts as the refusal, even `TRYAGAIN`. | Match the error. |

## What was done about it

The simulator keeps the lacking shards with each probe. `copies_beside_running_coordinators` reads for 3 s and needs its writes, and `ids_refused_after_move` allows a tenth of refusals and gives a stop two minutes.
`the_logs_bear_out…` counts evictions from before each kill, `the_forgotten_ids…` waits on progress, and `a_refund…` repeats its first round. `second_header_with_a_digit` checks the message.
Later, the simulator's excuse for `DATALOSS` was made to begin at the first damage or lost server, `the_logs_bear_out…` got its stricter wait back, and `keep` got a test.
`short_pause_disconnects` got a limit on its tries, `expired_fields_keep_a_pool_full` demands its `OOM`, and the ledger's tests and `a_refund…` got their remedies. Only `firewall_ends_a_last_index` and the doubts about slow hosts remain.
