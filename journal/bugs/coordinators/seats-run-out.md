# After 512 joins with no steward, no node could join again

Date: 2027-01-07

Found by a tester of the coordinators.

## How it showed

The only steward was down while 40 nodes without shards restarted 14 times. Then no node could join, not even the steward, and a restart of the coordinators would not have helped.

## The cause

Each member that left kept its seat until its recovery was done. Only a steward can recover, and a steward needs a seat.

## The fix

A member that had neither shards nor a log leaves nothing to recover, so its recovery is done at once and its seat is free. Its fence is still raised by the sweep that every member makes.
That also covers a steward that keeps restarting while its first recovery is held up, since its later lives get no shards.

## The test

`operators::nodes_that_come_and_go_while_no_steward_runs_leave_it_a_seat` in `crates/control/tests/cluster`, which fails without the fix. It first failed with the fix too, because the model's
nodes opened segments even with no budget for shards. Real nodes do not, and the model now follows them.

## The cost

None. A cluster whose seats had already run out under 0.2.0 stays so, since those recoveries are in its log.
