# A client that read slowly but steadily was closed

Date: 2027-01-07

Found by a tester of the Redis port.

## How it showed

A client pipelined 300 `GET`s of 1 MiB and read 64 KiB a second. It was closed after 3.8 MiB for not reading.

## The cause

Progress showed only when a write succeeded, and Linux calls a socket writable only once a third of its buffer is free. At that rate this took over 10 s.

## The fix

The look at the kernel's queue that [keeps a stopping node's replies](stop-drops-replies.md) also counts as progress when the queue has shrunk.

## The test

`stopping::a_client_that_reads_slowly_but_steadily_is_not_closed` in `crates/redis/src/tests`, which fails without the fix.

## The cost

A slow reader holds its share of the buffers for longer. TCP itself shows a reader's progress only in steps of a segment or more, so one that takes under about 64 KiB in 10 s can still be closed.
