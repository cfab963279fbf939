# The first grants after a freeze let a wrong wall clock delete keys

Date: 2027-01-07

Found by a tester of the core.

## How it showed

One host, with a node and one of three coordinators, had a wall clock an hour ahead, which the cluster bore. After the node was frozen for 0.1 s, 2 to 49 of 200 keys with 30 minutes to live were gone, in 5 runs of 5. Pausing a memory server whose clock ran 8% fast did the same, with no freeze at all.

The same tester found that a node whose wall clock had been set right on waking expired keys early by the length of its freeze, if its network came back over 1 s later and the coordinators' clocks were ahead.

## The cause

The [fix for expired keys on frozen nodes](frozen-nodes-serve-expired-keys.md) dropped the coordinators' readings at each sign of a freeze. Two grants then gave the lease back. If one was the wrong coordinator's, the bounds from those two included the wrong clock, until the third came.

In the second case, a leap of the wall clock was set against a freeze only if that was noticed within 1 s.

## The fix

The readings are kept, and moved on by the time that was missed. So the coordinator that has not answered yet still has its vote. A leap counts if it came at any time since the witness was last heard (`wall.rs`).

## What lost

Judging by the earliest clock while a coordinator's reading is missing would be safe. But with one coordinator dead and another slow, keys would expire late on every node, which the promises forbid.

## The test

`a_wrong_coordinator_that_is_heard_first_after_a_freeze_hides_no_wrong_clock` and `a_wall_clock_that_was_set_right_long_before_the_freeze_is_noticed_stands` in `wall.rs`. Both of the tester's scripts pass, the first in all three forms.

## The cost

None.
