# Frozen nodes served keys past their expiry

Date: 2027-01-07

A tester of the fix for frozen nodes saw it once, for 8 keys, with two of three nodes frozen and cut off.

## How it showed

We set 60 keys with `PX 1000`, froze two of three nodes with their clocks for 3 s, and read through them as they woke. Between 38 and 50 keys were served in each of four variants:
cut off together with the memory servers or with the coordinators paused, and with the wall clocks left behind or set right on waking.

## The cause

There were three.

- Nobody could fence the nodes, so their proofs passed, and their leases held by their own clocks.
- A wall clock that was set right seemed to be 3 s ahead of the last grants, so the node went by those.
- A wall clock that was left behind was not outvoted, since the other frozen node agreed with it.

## The fix

A node now [notices a freeze](frozen-steward-applies-after-unknown.md) with its first proof, and answers nothing until it has new grants. That ends the first two.

For the third, it adds the time that it missed to its wall clock when it judges expiry, but never goes past the coordinators' time (`wall.rs`). It stops doing so once its wall clock leaps or has caught up.

## What lost

Our first version added the missed time whether or not the wall clock had run on. Coordinators that were ahead could then have made a right clock expire keys early.

It also kept the grants from before the freeze. A node that had just rejoined had no newer ones, and needs no lease to read other nodes' records, so it judged those by the old time. The simulator's script showed that in 7 of its first 100 seeds, but its test ran only 6; a change of timing brought it to the first. A node now drops those grants,
and goes by its own mended clock until it has new ones. The test runs 60 seeds. Two attempts only mended a wall clock that had stood still, and had no effect: in those seeds it had been set right.

## The tests

`a_wall_clock_that_was_frozen_holds_no_expiry_back` in `wall.rs`, and `frozen_nodes_serve_no_expired_key` in the simulator.

## The cost

After a freeze, a node's shards wait for one round trip to the coordinators.

## What is left

A frozen node that is not evicted, and reads another node's shard, judges the record's expiry by its own clocks until it notices the freeze. That takes up to 70 ms, and the key's steward has usually deleted it by then.

That [has been fixed since](frozen-reader-serves-expired-keys.md). Dropping the grants [brought a worse bug](first-grants-hide-a-wrong-clock.md), so they are now kept and moved on.
