# A write that a proxy held back applied late after a pause of 1 s

Date: 2027-01-10

Found by a review of the [fix for short pauses](short-pause-disconnects.md), which caused it.

## How it showed

After a pause of 1 s, a pipeline came in pieces of 1 MiB, 150 ms apart. Its writes applied from 1 s after the pause on, over 2 s after they were sent.

## The cause

One empty socket counted as proof that the port had caught up. A socket is also empty whenever a proxy takes its time.

## The fix

The port asks the kernel whether the socket had room for all that was sent: nothing was dropped, and the buffer is under half full or the window is open. If so, the pause held nothing back, and counts for 1 s as before.
If not, and the pause was over 0.55 s, every write is refused until the client has been silent for 1 s. Reads go on. Only a client that writes and never falls silent is closed, since its writes would be refused for ever.

## What lost

With the buffer's fill as the only evidence, a client that sent 2,000 `SET`s a second was closed in 2 of 7 runs after a pause of 0.7 s, with six or eight clusters on three cores. With the window too, it was closed in 1 of 8. One that sent `GET`s never was.

## The tests

`no_write_that_was_held_back_behind_a_full_socket_applies_after_a_pause` now also has a pause of 1 s, and failed without the fix. The tests in `backlog.rs` and `stream.rs`, and the case `short_pause_disconnects`, show who stays.

## The cost

A client that fills its socket in a pause of 0.55 to 1.15 s and keeps writing is disconnected. If it only reads for long and is never silent, its first write is still refused.
A pause of up to 0.55 s counts for only 1 s, as it always has, so it can add its length to a delay that a proxy causes.
