# Replaced coordinators that woke went on if one visit to the pool failed

Date: 2027-01-08

## Who found it, and how it showed

CI found it. `a_majority_that_wakes_waits_for_a_slow_pool` saw three coordinators commit a `remove` after they had been paused and replaced by copies of their folders.
Two more tests of the coordinators failed in the same run, and their messages were cut off.

## The cause

The system was wrong. The [earlier fix](woken-majority-outran-the-pool.md) had a woken coordinator *try* the pool before it took the others' word. A visit that failed counted as a try, so a pool that was out of reach,
or took over 1 s, let them commit. Leases had no such guard at all: the three confirmed each other as they woke, and granted.

On CI both servers were marked down although they ran. They and their proxies are threads of the test process, where each server faulted in 256 MiB as it started. We infer that this stalled the process.
Slow syncs alone, of up to 1.5 s, reproduced nothing. Pausing the test process for 1.1 s at random failed two of the three tests.

## The fix

A coordinator notices a pause of 3.5 s or more, which is the least that a takeover lasts. From then on the others' word counts for neither entries nor leases, until it or a node has read half of the servers
(`Known::has_slept` in `coordinator/src/era.rs`). Another coordinator's reading is enough for leases.

Originals that were never paused still go on without the pool, as all three must when only they are cut from it. They cannot tell that from having been copied. `docs/internals/who-counts.md` lists the limit.

## The tests

`stamps::a_majority_that_wakes_out_of_reach_of_the_pool_commits_and_grants_nothing` fails without the fix at the same assertion as on CI, and needs no race.
`stamps::all_that_wake_out_of_reach_of_the_pool_go_on_once_it_answers` fails without it too.

The tests had faults of their own. No limit was loosened.

| Fault | Change |
|---|---|
| They took 1.5 s without an entry to mean that none would come. One that came just before the pause, as when a server is marked down, was blamed on the replaced. We saw that fail `a_majority_with_empty_folders_shuts_its_predecessors_out`. | `pause_at_rest` checks the logs and the stamps after the pause, and begins again if an entry was on its way. |
| `two_that_are_cut_from_the_pool_commit_nothing_without_the_third` had the same gap before it killed the leader. It failed in none of 98 runs here, so that is only the likely cause. | The same. |
| A stall of the test process could get a drain refused, or the first node evicted, while a test was being set up. We saw the first. | The set-up asks again, or joins again. |
| The proxy started four threads for each connection, one connection at a time. After a stall on a busy machine, coordinators behind it stayed silent for 30 s. We infer that it fell behind their redials. With pauses of 0.7 s, 7 of 88 tests failed, among them two of the three from CI. | It has one thread and a task for each connection. None of 88 then failed. |
| The servers stalled the test process. | They take no memory in advance. |
| `a_commit_that_follows_another_takes_one_round_trip` timed the disk too, and failed with syncs of 80 ms. | Its coordinators skip their syncs. It also failed twice with 16 tests at once on two busy cores, with the old proxy. |
| A server that was restarted in place could not listen, in 2 of 3 runs at once. We infer that another test's child held its socket between fork and exec. | It waits until it can. |
| `one_that_cannot_hear_the_leader_does_not_depose_it` failed when the machine stalled for half a second, and the third lost the leader too. | A failed trial is repeated only if a watchdog saw a stall in it. Trying until the term stayed twice in a row came first, and a checker rejected it as weaker. |

With syncs of 4 to 64 ms, and before the last two changes to the set-up and the proxy, the whole suite passed 25 times at loads of 90 to 200 on 32 cores. Six of those runs had two cores.
When the load passed 400, all 13 runs that were under way failed, with or without those changes. The final suite passed as soon as the load fell. The goal of 20 runs in a row on it was not reached.

## What it cost

If most coordinators wake from such a pause while neither they nor the nodes reach half of the servers, they change nothing and grant no lease until the pool answers, its servers restart in place, or they are restarted.
