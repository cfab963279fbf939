# A silent origin held back twice as much of the log as it had to

Date: 2027-01-07

Found by the simulator, after a change of timing.

## How it showed

`a_node_that_is_left_out_keeps_no_segments_from_the_cleaner` found a steward with 35 open segments, where it allows 32. We first blamed the change, which makes writes wait for a server's clock. But with that rule off, 2 of 30 other seeds showed the same.

## The cause

When unconfirmed replies were logged again, the trim mark moved only to where the log had been when the wait began. All that was logged during the wait had to wait for a second turn.

## The fix

The replies that are logged again are now those of all origins, so the mark moves to where the log is at that moment (`steward/log/trim.rs`).

## The test

That test, unchanged.

## The cost

A few more replies are logged twice.
