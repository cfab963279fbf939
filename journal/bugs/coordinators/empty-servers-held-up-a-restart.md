# Dead servers that held nothing stopped a coordinator's restart

Date: 2027-01-07

## Who found it, and how it showed

A tester of the operator's tools found it. Two of four servers were dead and repaired around, and one of three coordinators was down. A clean restart of another left no leader.

## The cause

A writer of stamps left such servers out of its half. A reader did not visit them either, but still needed more than half of all four.

## The fix

A reader now needs more than half of the servers that count, unless its map may be a fork. The entry that takes a server out of the count, or brings it back, is stamped under the count before it.
So a reader whose list is out of date finds a stamp past its log. That is the argument on which `remove` already rests.

The test is `dead_servers_that_hold_nothing_do_not_hold_a_restart_up` in `crates/coordinator/tests/processes/stamps/witnesses.rs`.

## What is left

As with `remove`, a follower counts by the old list until it applies the entry or makes its next roll call. To do harm in that time, it must reach only the servers that the nodes have lost,
the leader must stamp nothing either, and the leader's folder must then be lost while that follower is away. This was reasoned, and not reproduced.
