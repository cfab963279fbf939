# Moving a shard with no readable table threw its last index away

> Replaced by [bequests](../../design/tables/bequests.md): a last index is now handed over, which closes what this left open.

Date: 2027-01-08

## How it showed

A tester of the operator's tools killed and removed two of three memory servers. About 26,000 of 40,000 keys could still be read. `hotshard drain` of a node then reported success,
and 3,000 to 4,400 of those keys were gone for good.

## The cause

A move hands over no index. The giver drops its own, and the heir loads one from a table. When no table is on a server that is up, the giver's memory may hold the last instance, from which repair would have rebuilt the tables.
The drain rule moved such shards on purpose, so that a drain could end. Fill and the other rules did not look at the tables either, so a node that only joined could do the same harm.

## The fix

- The planner's rules do not see a shard that has no table on a server that is up, unless its node is leaving. Pooling was already barred for it.
- The state machine keeps such a shard with a steward that stays, so advice from before the loss does not move it. Commands of older releases replay as they did.
- `drain` of a node with such a shard is refused, and says what to do.

The first attempt also kept these shards on a node that had begun to leave. Two tests of the simulator (`a_node_can_leave_with_...`) rightly failed, since a node with no index to save could then never leave.

## Tests

In `crates/control/tests/cluster/operators.rs`: `a_node_that_may_hold_a_last_index_is_not_drained`, `advice_from_before_a_loss_moves_no_last_index`
and `a_new_node_is_given_no_shard_whose_index_it_cannot_load`. All three fail without the fix.

## What it costs, and what is left

The coordinators do not know whether a steward has the whole index, so the drain is also refused when there is none to save. A slow node is not relieved of such shards.

A node that gets SIGTERM still stops, as the manual says, and those indexes go with it, as they do in an eviction.
**A drain that began before the loss still moves such shards.** The map does not tell it from a SIGTERM. A fix would have the steward refuse the advice while it holds the whole index, and there was no time to test one.
A move that commits after both servers died, but before the map shows it, still drops the index.
