# A client that began with a backlog never caught up

Date: 2027-01-10

## How it showed

A client that reconnects after a hiccup first sends what it has queued. It so fills the port's window before it has shown [a pace](live-writes-taken-for-bulk.md), and its writes yield like a pipe's.
Beside many lookups they then get less than the client makes, and the window stays full for good.

## The cause

The port judged a client by what it had taken from it. Behind a full socket, a backlog and a pipe both come exactly as fast as they are served, so no rule on those writes can tell them apart.

## The fix

The port reads on without running anything (`redis/src/lookahead.rs`), from 50 ms after a client's writes began to yield. It stops at 16 MiB, and at 64 MiB for all clients.

- A pipe has no end within that, or nothing comes after its end.
- A client with a fixed window has an end, but its backlog stays level.
- A live client's backlog keeps growing. After four rises, at least 50 ms apart and each by more than is in flight, what came meanwhile is its pace (`client/src/flow.rs`). Above 200,000 writes a second it is a job that is still filling its window.

The bytes count as still in the socket, so the rules for deadlines and for pauses are as they were. When a client resets its connection, the port drops what the socket could not have held. An aborted pipe so writes on for no longer than before.

Three nodes shared four crowded cores with 400,000 lookups a second, in development builds. One client made 30,000 `SET`s a second. Each cell has the writes that it was behind after 1 s and after 4.5 s, in one run.

| Its backlog | Before | After |
|---|---|---|
| 20,000 | 23,877, 30,749 | 18,527, 411 |
| 80,000 | 73,038, 57,108 | 88,416, 487 |
| 20,000, beside 1M lookups a second | 31,396, 90,244 | 319, 260 |

No lookup failed in any run. The first two took 2.5 to 3.5 s to be found, since they were served nearly as fast as they sent.

## Other options

| Option | Verdict |
|---|---|
| Run the first 100,000 writes of any backlog as live | Not built. Every pipe would then take the stewards' whole time for half a second, and make auctions late. |
| Try a client at full speed now and then | Not built. A client catches up only if the trials carry more than it makes, and a pipe gets as much. |
| More for all bulk writes | Not built. [It costs the auctions' p99](../../design/overload/bulk-yields.md#the-rate), and any fixed rate has a faster client. |
| Judge by the command, or let a connection inherit a pace | Not built. Live clients send `SET` too, and reconnect to other nodes. |

## What is left

- A backlog that does not fit 16 MiB with its growth is still taken for a pipe. So is a client of over 200,000 writes a second on one connection.
- On crowded cores a pipe can pass for live from its start, with or without this change. That happened to 1 of 10 pipes before, and to 7 of 23 after, two of them only for a while.
  We suspected the new rule, and traced the last 13. It gave none of them a pace. In the three that passed, the window filled too slowly for a bulk job, and the port then found the socket empty within the first 50 ms, which is before it reads ahead.
  That is the older rule for [a client that is fast from its start](live-writes-taken-for-bulk.md#a-client-that-is-fast-from-its-start). The new one could replace it, but that needs timing at full rate.
