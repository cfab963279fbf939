# Idle connections kept gigabytes

Date: 2027-01-07

Found by a tester of the Redis port.

## How it showed

160 connections each sent one `DEL` and one `MGET` of 10,000 keys and went idle. The node grew by 1,440 MiB, while `INFO` said that clients held nothing.

## The cause

Only a connection's input and output ever shrank, and not below 192 KiB. Its queues of steps, reads and replies kept the size of its largest command.

## The fix

Every buffer of a connection shrinks to twice what it holds: when the connection has been idle for one sweep of 100 ms, every 2 s while it is busy, and at once after a command that was larger than
any window. The last matters because the process never gives memory back to the kernel, so it is the peak that counts. The tester's case now grows by 32 MiB.

## The test

`crowding::idle_connections_give_back_what_their_commands_took` in `crates/cli/tests/operations`. Without the fix the node grew by 592 MiB.

## The cost

A client that sends less often than every 200 ms allocates its buffers anew each time. The bookkeeping of commands that are *running*, about 700 bytes a key, is still not counted in the 512 MiB.
