# Are the tests that changed since 0.5.0 as strict?

2027-01-10. An independent check compared the tests of bd8873d4 with those of 7e6df8a0, and read two later changes. A script listed every test that was gone or had another body, so the check did not rest on the authors' own lists.
It was by reading. Tests that are new were read only where they replace another.

## Those that became weaker

| Test | How | What was done |
|---|---|---|
| `distant_links_are_congested_only_once_they_have_queues` | Its successor never asserted that links do count as congested. | It has that assertion again, for a longer queue. |
| `the_median_batch_takes_two_round_trips_by_any_route` | It failed with 49.4% against a limit of 50, and went from 4 seeds to 16. | Nothing. The first 4 seeds pass again on a later commit, so chance decides them. The limit stands, with only about 2 points to spare. |
| `the_later_a_part_is_the_sooner_it_is_condemned_and_it_comes_back` | The limits for delays of 5 and 20 ms rose from 2.0 and 0.6 s to 3.6 and 0.7 s. | Nothing. Small delays are now borne longer on purpose, and the promise says so. |
| `one_narrow_link_upsets_nothing`, which is new | Its port went from 0.8 to 3.2 Mbit/s up to 8 to 20, after 15 of 16 seeds had failed. | The narrower port is a known issue. It was not run here. |
| The simulator's limit on recovery | Once replicas are lost, `DATALOSS` for a write with an id no longer counts as a sign that recovery is late. | Nothing. The manual promises that answer, and a loss must still explain it. |
| `a_late_server_that_is_needed_causes_no_refusal` | It was called fixed when 12 seeds passed, though 96 had been needed to show the bug. Seed 8 failed a few merges later. | It is an expected failure on 96 seeds again, and a known issue. |
| The upgrade suite | Most scenarios run from one release, and not from four. Kills during the conversion run only from 0.3.0. A server that is only paused during the conversion, and damaged old tables, are tested only in the bridge's own commit. | Nothing, since the bridge never changes. |
| `upgrade_stops_writes` and the simulator's drain that awaits `accept-loss` | They left with the conversion, but are still open in the bridge, which every user crosses. | The page on upgrading names both. |
| `a_second_run_clears_no_mark_that_the_first_has_left_for_lacking_ids` | A second run is now refused, so the test no longer makes one. | Nothing. It still asserts that no repeat is charged. |

## Those that are as strict, or rightly gone

| Tests | Why |
|---|---|
| Of one restore that replaces another | The mechanism is gone. Their successors demand the refusal, unchanged values, and the way through a new cluster. |
| Of a folder rolled back in place, a pool that outlives its stewards, a shared freeze and heirs that never load | Expected failures became tests that must pass. |
| `they_can_in_a_small_pool_too` | It was an expected failure for one cause. The simulator now tests its symptom. |
| `new_cluster_makes_a_budget_anew` | It passes the flag that is the fix. Without the flag the bug remains, as the manual says. |
| Of a node that stops when the pool has ended | It now stays until a second signal, and the tests demand both. |
| Of ids without a kind | They demand `IdUnclear`, and fail on any other reply. |
| `a_member_gets_a_segment_to_clean_into_when_a_lost_server_leaves_only_the_deep_reserve` | The dropped assertions held only for pool formats before 3, as `allocate` in 0.5.0 shows. |
| Of former tables, old logs and datagrams | Their mechanisms are gone. The scenarios that replace those of datagrams keep their limits. |
| Of shedding at origins and stewards | The tests of lines and of the reader's own line cover overload, pauses, late writes and a tight pool. |
| Of cleaning rounds | They were carried over to the queue with the same times. The sabotaged rules went from one to four. |
| `twins_take_scarce_room_a_few_at_a_time` | Room is now scarce only at a second loss, which it causes. Its limit stands, and a new test covers the first loss. |
| Of strain and the period | They moved with the mechanism. An absent key must now take two round trips, not three. |

## The changes after 7e6df8a0

A second independent check read the changes to tests up to 0b7ff8a3, and one replacement after that. It ran nothing.

| Test that became weaker | How | What was done |
|---|---|---|
| `no_put_lacks_room_while_a_steward_is_paused_for_a_third_of_the_time`, which is new | After it had failed, its pool was resized, and it was limited to shortages before any failure. So it shows the claim for that pool alone. | Nothing |
| `a_hot_record_that_only_lookups_read_is_mended` | It read through both nodes' Redis ports with the default settings. It now reads through a node that has no shards and keeps no copies, since copies now answer for keys with ids. The damage, the mend of each replica and the time allowed are the same, and an error now fails it where it was skipped before. | Nothing. It is as strict on mending. But by default a hot record that copies answer for is no longer mended by lookups. |
| `a_repair_takes_only_the_time_that_requests_leave` | Its rates went from 95 to 120 when idle, 45 to 60 under load and 25 when busy, to over 60, at least 20 and 13. | Nothing. The one budget sets these rates, so a busy node is assured half as much cleaning for a repair. |
| The test that a repair gives way to callers who wait, in `effort.rs` | One of its two cases went from between 45 and 60 to between 12 and 15. Both now expect the same rate, so it no longer tells them apart. | Nothing |
| `a_busy_thread_or_a_queue_slows_copying_but_never_stops_it` | The half about a busy thread is in the budget's tests. The half about queues is gone, though that rule remains in `copier/ceiling.rs`, which has no unit test. | Nothing |
| `an_overload_keeps_the_line_short_and_the_steward_busy` | It measures after 1,100 ms of overload, and not after 1,000. Its limits stand. | Nothing |
| `load_lengthens_the_period_only_as_far_as_there_are_frames_to_save`, and the test of an update's waits | The old bound on the period now holds at a load of 0.95, and is doubled at 1.0. With a period of 2 ms, the two waits went from 8 and 2.4 ms to 10 and 4.8. | Nothing. Writes now give way to lookups near saturation on purpose. |
| `write_after_a_shared_freeze` | With two of three servers frozen it makes no spend, since none could commit. The old `SET`s then store the value that is there, so only their replies can show the bug. With fewer frozen it is stricter, as any `OK` now fails it. | Nothing |

| Tests that are as strict | Why |
|---|---|
| The sabotage of the proof for writes | Its new script catches the missing rule more often. The seed that does so must still pass with the rule, and the old script still runs. |
| `distant_links_are_full_only_once_they_have_queues` | It asserts congestion at a queue of 300 ms, and none at 8. |
| `field_deletes_wait_for_room` | It takes only a refusal for want of room as the known issue, and checks that the hash is unchanged. |
| `copying_keeps_out_of_bursts_of_requests_and_uses_the_gaps`, and the tests of growth | They moved. The bounds are the same, to the rounding of pieces to MB. |

**A ledger that comes again counts once.** The check also read 9e4ba3d5, and found no flaw in the case that it fixes. A new leader, or a change of the newest ledger, only makes the prefix wait for one more renewal.
One gap is left. The leader dates a renewal by its arrival, so a dead ledger's last renewal counts if the network holds it until the leader has seen the next life follow. That one ledger then counts twice. This was not reproduced.
