# A step of the wall clocks made ids be forgotten

Date: 2027-01-07

## How it showed

A tester of clocks and ids stepped two of three coordinators five minutes forward. All 20 spends that were repeated 2 s later were charged again.

## The cause

An id's end was a wall time, and so were the ends of chunks and tombstones. Nothing checked that a minute had really passed.

## The fix

The map has an *uptime*, a count of seconds. The leader ends a second once it has lasted 1.1 s on its boot clock and every steward has said that it has seen it.
The first makes a second at least a true one. The second bounds how old a steward's idea of the count can be, which no lease does, since grants and deltas travel apart.
The count is in the log, so it survives moves, failovers and a restart of all coordinators. Followers time each second too, so it goes on while the lead keeps changing.

Ids keep their four bytes, and new ends have the top bit set. An end that an older release stored is a wall time without that bit, and counts as an id made at uptime zero.
Chunks and tombstones have timers of their own, which follow the count.

## What was tried

- Ageing by each steward's boot clock, with an heir starting afresh, was ruled out on paper. A shard that moves every half minute would never forget.
- The first version counted all the time. `a_cluster_forms_evenly_and_then_leaves_the_log_alone` rightly failed. The count now runs only while a steward has met an id that is yet to go.

## What it cost

An id stays for about 72 s and not 63, which is 14% more memory for ids. While ids are in use, the coordinators' log has one more entry each 1.1 s.
If all stewards that knew of an id restart and nothing else has ids, it stays until 72 s after its record is next touched.

## Tests

`no_step_of_wall_clocks_makes_an_id_be_forgotten` and `ids_are_forgotten_although_all_wall_clocks_go_back` in the simulator, and the tests in `format/src/seen.rs` for the older releases' ids.
The simulator used to stop repeating ids once two clocks had stepped, and took 0.6 s off their time. It does neither now.
