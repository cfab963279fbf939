# A revert took out half of another fix, and long pipelines shut short reads out again

Date: 2027-01-08

Found by a tester of the clients.

## How it showed

16 connections looped on a plain `MGET` of 10,000 keys. Another read one key with `HS.MGET` and 30 ms, and 200 of its 200 reads failed. Release 0.2.0 failed none.

## The cause

The port splits a plain command into batches of 128 keys, and tells the node how many lookups are ahead of each, so that [short batches can pass them](long-batches-shut-short-ones-out.md).
That line had been committed together with a [bound on results behind writes](../redis/results-behind-stalled-writes.md), and went when the bound was undone. Its only test called `Lookups::follow` by hand, and so still passed.

## The fix

The line is back. A comparison of the port and of `credit.rs` from before that commit and after the revert shows that the commit had nothing else beside the bound.

## The test

`each_batch_of_a_long_command_tells_the_node_how_much_is_ahead_of_it` in the port's tests.

## What is left

A `Pipeline` of the library does not call `follow`, so each of its batches is judged by its own length.
