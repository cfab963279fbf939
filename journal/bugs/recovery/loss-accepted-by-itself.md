# The store accepted a loss that never happened

Date: 2027-01-08

Found by a tester of the core, in a random run with damaged tables, and then scripted.

## How it showed

One server was paused, a slot on another turned to zeros, that other restarted, and the first came back with everything. No key was lost and no operator acted.
Yet for over a minute each spend on a key without a record answered `DATALOSS`, in every shard. In other runs `status` asked for `accept-loss` for good.

## The cause

A steward that awaits a slot has every server with one of its tables marked as needed while that is down, the damaged one too. The map took the end of any needed server for the loss of the slot.
When the steward then reported its tables whole, the map took that for the end of an operator's `accept-loss`, after which ids may have been lost. If the steward had already gone over its tables, nothing cleared the mark.

## The fix

The map no longer infers a lost slot. It marks the shard as *unsettled* and doubtful, and the steward, which alone can tell, either reports a lost slot or clears both marks. `accept-loss` waits for that.
For a record, the server whose replica has just failed is no longer called needed, so the same inference is sound there. That half was found by reading, and has no test.

Marking only the server without the damage lost. The steward does not keep which table failed, both may have, and a slot's record can need a third server.

## The test

`losing_the_server_with_the_damaged_slot_loses_nothing` in `crates/cli/tests/operations/tables.rs`, which failed without the fix.

## The cost

One more mark in the map. `accept-loss --give-up-down-servers` waits for the steward's verdict, and so for a stale table to catch up or be replaced.
