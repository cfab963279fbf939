# A node that was asked to stop dropped replies

Date: 2027-01-07

Found by a tester of the Redis port.

## How it showed

A client was 1.5 s behind in reading when its node got SIGTERM. Its connection was reset, and about 950 `INCR`s that had applied got no reply.

## The cause

Replies counted as delivered once the kernel had them, and the socket was closed 500 ms later. The client's next command drew a reset, which discarded what the kernel had yet to
send. A shutdown also dropped every connection after 3 s. `QUIT` and protocol errors ended by the same path.

## The fix

`crates/redis/src/delivery.rs` asks the kernel what it has yet to deliver. A connection closes when its client does, or when nothing is left and the client has been silent for 500 ms, or
when nothing has moved for 10 s. A shutdown has no other limit.

A tester of this fix found that a slow reader then kept the node from handing over its shards, for longer than systemd waits. The hand-over now begins once the commands' own time is up, and only
the process's exit waits for the reader.

## The test

`stopping::a_shutdown_delivers_the_reply_of_every_write_that_applied` in `crates/redis/src/tests`, which fails without the fix.

## The cost

A node's exit waits for a slow reader for as long as it reads, and 10 s for a stuck one where it waited 3. A second signal still stops it at once. One `ioctl` every 100 ms for each connection that is behind.
