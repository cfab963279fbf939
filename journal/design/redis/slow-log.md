# Saying whom a slow command waited for

Date: 2027-01-10

## The problem

A write of 300 ms showed in a histogram and nowhere else. A time alone does not help here, since the cause is nearly always another process.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Name the key's steward when the reply comes | After a failover that is the heir, who did nothing wrong. It says nothing of memory servers, or of which key in a batch was late. |
| Have each job record its last answer | It is exact, but adds a store to every step of every key, and a result would have to carry it through both engines. |
| Sample the requests that are late | Chosen. Prompt requests pay nothing in the node. |

An engine looks at the start of a turn, before it reads the answers that end the waits, so no timer is needed. It looks at most three times in each threshold, and keeps that to a two-hundredth of its time.
If the turn itself is late, it blames its own host, since the answers may have lain in its sockets.

The port keeps the start of each command's words, as Valkey does. In an overload every command is slow, so an entry takes over the memory of the oldest, and is matched with the samples only when it is read.
The cause is one more word of the command, since a client may refuse an entry with a seventh element.

## A wrong guess

We expected a lookup to wait in the reader while the servers are paused. The reader gives a silent server up within milliseconds and refers the key to the origin, which does not know who has its read.
That case now names a server that has stopped answering, and says only that it is in the pool.
