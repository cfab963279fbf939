# A coordinator that moved to another host looked like a freeze

Date: 2027-01-07

Found by a tester of the fix for frozen nodes.

## How it showed

Two of three coordinators had wall clocks an hour ahead, which the nodes bore. One was restarted on a host that had been up for a day longer. Every node logged that its clock had stood still for a day,
and 1,000 of 1,000 keys with 30 minutes to live were deleted.

## The cause

Nodes had just begun to compare their boot clocks with the coordinators', to notice a freeze. They know a coordinator by its id, which a replacement takes over, so they compared two hosts' clocks.
A freeze lets the coordinators' wall clocks overrule the node's.

## The fix

A grant shows for how long its process has run. A new process therefore always shows less than the one before, which nodes already take for nothing.

## What lost

Forgetting a coordinator's clock with its link would have hidden real freezes, after which links are dialled anew.

The same tester found that drift did it too. A memory server whose clock ran 8% fast was paused for 15 s, came back 1.2 s ahead, and keys expired that much early.
Only what exceeds the allowed drift since a witness was last heard now counts against the wall clock. Leases and the limits of writes still go by all of it.
Its test is `what_a_fast_clock_gains_while_it_is_not_heard_is_no_freeze_of_the_wall_clock`.

## The test

`a_coordinator_that_moves_to_a_host_that_has_been_up_for_longer_shows_no_leap`.

## The cost

None.
