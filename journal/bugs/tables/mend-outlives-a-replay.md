# A late mend could fill a wiped cell that a replay had passed over

Date: 2027-01-10

Found by the engineer who fixed [another late mend](mend-outlives-a-lost-slot.md), by reading the code. It was shown neither in the simulator nor on a running cluster.

## How it would show

A key's cell is wiped in one table, and the steward's mend is delayed. The steward commits a put of the key, and stops before its write-back has left. The replay finds the zeros and leaves them.
The mend then lands, before the steward's connection is closed, and that table has a sound cell with the old value. A stale table's catch-up could be followed in the same way.

## The cause

A mend expects the damage that it has seen. Replay and catch-up ruin a cell that they cannot read, which defeats such a mend. But they left zeros alone, and cells that were ruined already.

## The fix

They ruin zeros too, and a ruin has the version of the change that it has missed. A later change ruins it again (`recovery/advance.rs`). A former table has no room for the version, and is treated as before.

## The test

`a_change_leaves_no_damage_as_a_late_mend_expects_it`, beside the code. `damage_neither_keeps_an_older_slot_nor_costs_a_newer_one` now expects zeros to be ruined, and still that no slot replaces them.

## What it costs

One more swap for a change that meets zeros or an older ruin. To any release, a ruin is only a cell that fails its check.

## A fault of the fix

An independent test found that a catch-up then took 1.8 to 15 s in 8 of 10 runs, against 0.7 s, if one hot key's cell was wiped. Once, seven writes ended as `UNKNOWN`.
Each missed change raised the ruin to its own version, and only one swap succeeded in each round trip. Of those that wait to ruin one cell, only the newest is now sent.
`the_changes_of_one_damaged_cell_do_not_each_ruin_it` in `recovery/advance.rs` counted 5,150 swaps for 100 changes, and now counts 101. The tester's script caught up in 0.5 to 0.7 s, in five of five runs.
