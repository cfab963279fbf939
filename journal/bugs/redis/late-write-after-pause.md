# A pipeline's tail applied long after its node's pause

Date: 2027-01-07

Found by a tester of the Redis port.

## How it showed

A node was paused for 6 s with a pipeline of 10,000 `SET`s on its way. The head was refused, but the tail answered `OK` and overwrote thousands of newer values. Over TLS the
opposite showed: 714 of 1,000 fresh writes were refused, 5 s after a pause.

## The cause

On waking, the port counted the bytes in each socket and charged the pause to that many. Bytes that waited at the client or in a proxy, behind a full socket, were not counted. With
TLS it counted encrypted bytes and counted off plain ones, so the charge never ran out.

## The fix

No count can find the end of the old commands, so the count is gone (`crates/redis/src/backlog.rs`). With at most 1 KiB in the socket, nothing can have been held back, and the charge ends
when the socket is first empty. Otherwise it ends after 1 s of silence. If commands keep coming and the pause was too long for any write, the connection is answered and closed.
A TLS connection that opened during the pause has sent no command, and is not charged.

The first version added each new pause to the last for as long as the charge stood. A tester of this fix found that stalls of 0.25 s, less than 1 s apart, then added up without end, so a busy
connection had all its writes refused and was closed. One client's costly `SCAN`s were enough. Short pauses now add up only while bytes from the earlier one are still unread.

## What lost

| Option | Outcome |
|---|---|
| End the charge when the socket is first empty | Not built for long backlogs. The socket is empty for a round trip each time the window opens. |
| Close every connection that has unread bytes | Not built. A client with one command in flight can be told `TRYAGAIN` for certain, and a closed connection leaves it in doubt. |
| Compare the backlog with the size of the socket's buffer | Not built. Small segments fill a buffer with a fraction of its size. |

## The test

`crates/redis/src/tests/pauses.rs`. Two tests fail without the fix, and the third failed with its first version. One sends the tail in pieces 150 ms apart, as a slow proxy would.

## The cost

After a pause of over 1.15 s, a busy connection has its writes refused for 1 s and must then reconnect. A tail that arrives after a gap of more than 1 s is taken for new, as any
write that the network delays is.
