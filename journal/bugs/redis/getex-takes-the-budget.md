# Stalled `GETEX`s took all the room for replies

Date: 2027-01-07

Found by a tester of the Redis port.

## How it showed

With one steward paused, 300 clients each pipelined ten `GETEX`s of 1-byte values. Other clients' `GETEX`s and large lookups in healthy shards were refused or late.

## The cause

A write cannot be put off once it has applied, so the port set 1.25 MiB aside for each one that returns a value. About 200 took all 256 MiB.

## The fix

Such a write now goes as an atomic list whose first step limits what it may return, to 4 KiB beyond twice the connection's typical value, and only that much is set aside.
A list that would return more has no effect, as lists always had, and the port sends it again with room for the most.

## What lost

Letting old reservations lapse would have left memory unbounded when they all came back after a recovery. A bound for each steward needed a queue for each, in the node.

## The test

`stalled_writes_that_return_values_leave_room_for_other_clients`. `writes_that_return_values_count_too` took every job to bring 1 MiB; it now sums what the jobs are allowed to bring,
against the same bound, and a second test does the same with values of 1 MiB.

## The cost

The first large value on a connection takes a second round trip. The steward copies the value once more. Stalled writes of values that really are large still take their room.
