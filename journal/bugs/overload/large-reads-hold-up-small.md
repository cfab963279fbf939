# Large reads held up small ones

Date: 2027-01-07

Found by testers of the library and of the Redis port.

## How it showed

Beside one batch of 400 values of 1 MiB, a read of 5,000 bytes waited 250 to 635 ms. Beside 16 connections that read replies of 120 MiB, a `GET` of 20 KB waited over 1 s.

## The cause

Both the node and the port bound the memory of unfinished replies, and at the bound let one go on alone, so that something always ends. That one took all that was left, and all others waited their turn behind it.

## The fix

In both, the one long reply is not counted against those that hold little: batches under 1 MiB in the node, and connections under 2.5 MiB in the port.

## What lost

Serving the port's smallest waiter first would not have worked: a reply of 120 MiB also begins by asking for one value.

## The test

`at_the_bound_a_short_batch_passes_the_long_ones_but_many_cannot`, and `a_long_reply_leaves_room_for_a_connection_that_holds_little`. An older test asserted that a third, empty batch
waits at the bound. That was the bug, so it now asserts it of the second, long one.

## The cost

A node may hold up to 128 MiB beside its oldest batch, where it held 64 MiB. The port's bound is the same.
