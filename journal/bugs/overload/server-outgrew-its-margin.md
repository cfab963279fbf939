# A memory server outgrew the margin that it asks for

Date: 2027-01-10

## The problem

A memory server refuses to start unless 32 MiB and 1/512 of its region are free beside the region. With 12 nodes that read and wrote values of 500 KB it took up to 83 MiB, and kept them.
In containers of the stated size, all servers would be killed at about the same time.

Three buffers had a bound each, and none in all. A connection held up to 2 MiB of replies behind a socket that was already full. Its backlog kept up to 4 MiB once it was empty. And the thread kept 16 spare buffers of up to 4 MiB.

## The fix

- A connection runs no request while its socket is full, and its turn ends after 256 KB of replies. The socket's own buffer keeps the link busy.
- An empty backlog is freed.
- The spare buffers have 4 MiB in all.

The same load now leaves 27 to 29 MiB, of which 13 are there before it. `memory-server/tests/memory.rs` counts the heap: it kept 10.8 MB before the fix, and keeps under 5.3.

## What is left

The need still grows with the nodes that are behind, by one frame's reply each, and with the long writes that have partly come. The kernel's socket buffers come on top. So the manual asks for 2 MiB more for each node where values are large.

We considered one budget for all connections, beyond which large frames wait. Verbs run in order, so a healthy node's heartbeat would then wait behind its large read, for room that stalled nodes hold. It would take the server for dead. We did not build that.
