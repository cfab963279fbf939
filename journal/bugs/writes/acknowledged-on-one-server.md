# A write was acknowledged while one memory server had it

Date: 2027-01-10

Found by an independent test of the core, which searched the servers' memory for acknowledged values.

## How it showed

With two memory servers, one was paused under a stream of `SET`s. About 1.5 s later, 1 to 17 of them answered `OK`, in 16 runs of 18. No write was lost, even when the other server then restarted.

## The cause

A steward whose append is stranded starts over, and its tail is decided in place. The map keeps the bytes for the replica that is out of reach, so they are in two places.
The origin then read the replies in that tail and reported them. But the promise is two memory servers.

## The fix

An origin reports no result from a tail that has bytes owed to a replica. Those writes end as `UNKNOWN`, as the manual says of writes that were under way. One that is not in the tail is still sent again.

The cost is that a few callers get `UNKNOWN` for a write that has applied.

## The test

`writes_that_reach_only_the_last_server_are_not_acknowledged`, in the simulator. Without the fix, 12 puts were acknowledged in 12 seeds.
Our first two scripts passed without the fix. With round trips of 0.2 ms, hardly any other node's write was under way at the pause.
The third counted every answer, and failed with the fix too. The 31 that claimed a change all had ids, and came within 0.23 s, too soon for a recovery: they are repeats, which store nothing.
So it counts every change without an id. The repeat of a write that ended as `UNKNOWN` gets its first reply, as a read gets its value.
