# A node's bounds

Date: 2027-01-08

[Architecture](../../../docs/internals/architecture.md#overload) gives the design. This entry has each bound on a node's queues and memory, as they stand in 0.4.0.
It uses the [code's names](../../../docs/internals/glossary.md#names-in-the-code).

## Overload

Nothing can overtake bytes that are already in a socket, so a node keeps its queues out of the sockets. Leases, barriers and heartbeats then wait only briefly,
and no healthy process is given up.

| What is bounded | The bound | What happens beyond it | Code |
|---|---|---|---|
| Jobs that a node has lately started | 8,192 lookups or 4 MiB of puts | A job queues. It is refused if that would take over 250 ms or a quarter of its time. | `origin/admission.rs` |
| Lookups of a batch, or of a connection, that has over 256 under way | A queue and a window of their own, as large. For 1 s after a shorter batch, a round takes only 1,024 of their keys. | They wait or are refused as above, and shorter batches pass them. | `origin/mod.rs`, `reader/src/waiting.rs` |
| Jobs that wait only for a steward that has been silent for 30 ms | 524,288 lookups, which count against no other bound | They are refused, unless they may have applied. | `origin/stalled.rs` |
| The values of those jobs, with what waits for them on their connections | 128 MiB. What is left of their allowances goes back to the port. | Once the steward is out of reach, the batches that keep the most end with the answers that they have. | `origin/stalled.rs` |
| Requests that are tried again, and those past a batch's first 512 | 256 in a round, or as many as it starts | The rest follow 0.5 ms later. Lookups whose steward is out of reach are not tried. | `origin/backlog.rs` |
| Lookups under way, once queues have taken a third of the batches' time for 30 ms | A window that shrinks until the queues are shorter | A batch is refused at once. If that lasts 250 ms, live writes are refused in the same proportion. Bulk writes [yield at their stewards](#bulk-writes). | `origin/shedding.rs` |
| Jobs that one poll starts | Fewer while the node's steward is behind. While the pool's round trips queue for 10 ms, 512 keys and 64 small writes. | They queue, so that a slow node serves its shards first. | `origin/admission.rs` |
| The work of one turn, between which the lease is renewed | 10 ms, or 32 MiB gone through | Key queues wait for the next turn. Lookups that would copy a large value stop at half, and are sent again. | `turn.rs` |
| Steps of key queues that go through 16 KiB or more | 8 MiB at once | They take turns, and lighter steps pass them. A write that is still waiting 50 ms before its limit is refused. | `steward/write/key_queue.rs` |
| One atomic list | 100 ms | Nothing of it is applied, and it is sent again. | `steward/write/apply/` |
| Large replies to writes that an origin has not confirmed | 8 MiB | Writes that may return a large value wait at their origin. | `large_replies.rs` |
| Reads of records over 4 KiB | What the links brought in the last 50 ms, up to 3 MiB, and 64 MiB in unfinished batches | Batches take turns. Past 64 MiB only the oldest goes on, and those that hold under 1 MiB, up to 128 MiB beside the oldest. | `origin/large_reads.rs` |
| Reads for the pages of scans | What the links brought in the last 50 ms | Pages take turns, and are refused after half their time. | `origin/scan/turns.rs` |
| Other reads of records of 128 KiB or more | The same, and 1 MiB | Writes wait, and the cache goes without. | `channel/pool/` |
| Relocations under way | One window of the log, or four for what the free space calls for | Cleaning and repair slow down. | `steward/upkeep/share.rs` |
| Reads on a link to a memory server | What was answered in the last 25 ms | New lookups wait. | `channel/window.rs` |
| A steward's appends | What was committed in the last 50 ms | Writes wait. If over 32 keys do, they are refused after 250 ms. | `steward/write/key_queue.rs` |
| Writes that wait for a steward's thread | 250 ms, and 100 ms in the inbox once a line has overflowed | They are refused, unless only a few wait. | `steward/write/inbox.rs`, `steward/write/key_queue.rs` |
| Writes on a link to a steward | 256 KiB that is unconfirmed for 100 ms | New writes are refused. | `channel/session/` |
| Reads sent again to the other replica | A 32nd of the bytes read | The read stays where it is. | `channel/pool/` |

A write that has been held up is refused once it is overdue, which is 500 to 850 ms before its deadline. It then ends as `TRYAGAIN` and not as `UNKNOWN`.
Its *limit* is its deadline on the steward's clock.
A steward also refuses a write that has less time left than three times the longest queue at a memory server, or six times for a large record, up to 900 ms.
Once it has refused a write for want of room in the log, it lets none wait there over 100 ms, or over 250 ms in all. An origin that has had a refusal in the last second sends none that has waited 100 ms. The others then have the time to outlast a failover.

## Memory

`steward/budget.rs` divides a node's budget. Timers may take a sixteenth. Owned tables come next and may take seven eighths of it, or three quarters while copies and cached values
are answering many lookups. Ids follow, and may take half. A tenth stays free. The cleaner's [inventory](../../../docs/internals/space.md#cleaning) may take half of what is left, and a 32nd of the budget besides. Of the rest, a third is for the value cache and two thirds are for copies.

A node holds at most one copy for each KiB of its budget, and 262,144 in all. It rebuilds one table at a time, even if that passes the budget.

## Bulk writes

A caller's writes are *bulk* if it keeps 64 or more in flight, their number stays the same when they are held back, and it looks up under a quarter as many keys
(`client/src/flow.rs`). Each pipeline and each Redis connection is judged by itself, and `load` says so outright. Bulk writes have their own queue at the origin.

While any node looks up 8 keys or more in 0.1 s, which it says in its frames, stewards hold bulk writes back (`steward/write/bulk.rs`). Each takes up to 100,000 a second, and fewer the busier it is and the longer requests
queue in the pool, down to 1,000 (`steward/spare.rs`). A write goes on in any case after about 0.3 s, or sooner if its deadline is short or its caller has few in flight. Beside live writes alone, a bulk write waits only while 256 KiB are queued before it.

A pipeline that keeps 64 or more writes in flight, and looks little up, is taken for a bulk job. Its writes then get only the time that auctions and live updates leave,
and each may wait for 250 µs for every write in flight, up to two fifths of what `within` has beyond 1.1 s. If its writes keep coming while they are held back, they are live after all, and wait no more.

## Sending

The folder `channel/` hides links and frames from the rest of the node, and its `mod.rs` states the contract.
A frame costs as much as a dozen lookups, so a busy node sends few of them. `channel/scheduler.rs` alone decides when, and sorts messages into three kinds.

| Kind | Messages | When they leave |
|---|---|---|
| Gathered | Callers' requests, and all of the reader's reads | In send rounds, one *period* apart |
| Prompt | A steward's answers to lookups | At once |
| Prompt | The reads of records that follow | When the round's answers are in, or after a period |
| Patient | Live writes, and all that only writes and upkeep wait for | With the link's next frame, or when it has been quiet for four periods, up to 10 ms |

The period is at least 100 µs, and 40 µs more for each link that a round uses. A round is *strained* if it begins late, or before the last one's answers are in.
The period grows, up to 5 ms, until only one round in ten is strained.

A job gathers for at most a quarter of its time. A round begins early when waiting could only leave the node idle. That is so when no reply is on
its way, when 16 callers or fewer want one key each, or when as many jobs are under way as there lately were at the most.

Patient messages are held back only while the node is *paced*, which is while its own rounds of lookups, or a peer's, follow each other as closely as
the period allows. So a cluster that has little traffic holds none back. Writes alone pace a node only if it has 1,024 jobs under way and over 24 links.

Waking for each frame costs more than the frame does. So a paced node looks at its sockets only twice in a period, and nobody wakes it in between.

A memory server counts a connection as active if it sent a frame in the last 10 ms. While frames come less than 1 ms apart and no other thread wants its
core, it may spin for 150 µs after each:

| Active connections | Between frames, the server |
|---|---|
| Up to 8 | Spins if frames have at most 8 verbs on average, as those of lone requests do, and otherwise sleeps |
| 9 to 16 | Sleeps |
| Over 16 | Never spins. It rests for a sixteenth of the time between one connection's frames, but at most 7 µs for each connection and 250 µs in all |

In a pool of six servers or more, each node reads from its own [side](../../../docs/internals/space.md#racks-and-sides) where it can, so it sends to only half of the servers.

Between two nodes, `channel/session/` numbers each frame and keeps it until it is confirmed. A short frame may leave as a UDP datagram, which costs
about half as much as a frame over TCP. The TCP link carries large frames and bursts, and sends again whatever was lost. After a datagram times out, the session
uses only TCP until a probe gets through (`channel/datagram_path.rs`). So the protocol sees each message once and in order, until one side is evicted.
A poll looks only at the sessions that have something due (`channel/agenda.rs`).

## Hot keys

The owner sees a key's lookups from all nodes, so it is the one that finds hot keys. Three requests within about 30,000 put a key in its
value cache (`steward/read/sketch.rs`).

Each lookup then earns the key one credit, including those that copies answered, and each write costs it two for each member.
Copies are granted while the credit is positive (`steward/read/cache.rs`). A lookup earns nothing if the key comes up so seldom that its copy
would be pushed out unused. An absent key is never copied.

A hot steward's values could fill its network link. So while an asker has left a frame unconfirmed for 15 ms, it is told where a cached value of over
64 bytes lies, and reads it from the pool.

## The Redis port's buffers

The port's buffers are not part of the node's `--memory`.

- Values being read and replies not yet sent take at most 256 MiB for all connections. One reply that is being finished and
  16 KiB for each connection come on top of that. That reply does not hold up connections that need under 2.5 MiB.
- A connection gets more of that room only while it holds less than is free, so it gets 128 MiB at most.
- A read that waits 2 s for other connections to make room gets `TRYAGAIN`. One that waits for its own client to take earlier
  replies gets its 2 s from then on.
- Connections that wait for a node that is down may hold 128 MiB together. Past that, those that hold most get `TRYAGAIN` for that node's keys at once.
- The results behind unfinished writes of their connections share 128 MiB of that room. Without room, a read starts once the write has ended.
- While reads wait for room, clients that have read nothing for 1 s are closed, starting with the one that holds most.
- A connection has 2,048 short writes under way, and up to 16,384 more [if it has a pace](../../bugs/redis/live-writes-taken-for-bulk.md).
- With unread commands, all buffers take at most 512 MiB. Past that, the connections with the largest are closed.
- A client that is closed gets the reason as its last reply, unless over 2 MiB are left of the reply that it is getting. The code is `UNKNOWN` if commands that have no reply may have run, and otherwise `ERR`.

## A memory server's connections

| Case | What the server does |
|---|---|
| A node's incarnation connects again. | It closes the older connection first. |
| A connection is silent for 2 s, or its handshake takes that long. | It closes the connection. |
| 1,024 connections are open. | A new one displaces the oldest unfinished handshake, or else is refused. |
| 2 MiB of a connection's replies are unsent. | That connection's requests wait, and the others go on. |

For tests, `--delay-us` and `--jitter-us` hold each reply back after its verbs have run, and `--bandwidth` caps the bytes a second in each direction.
`cargo run --release -p hotshard-memory-server --example load -- mix 40:700:1` measures a server by itself, with 40 nodes that send every 700 µs.

## The sizes of messages

A frame's body is a head and then messages ([peer.rs](../../../crates/format/src/peer.rs)). The head holds the frame's number (8), the last number that the sender
has acted on (8), the sender's clock (8) and wall clock (8), the time by which it judges expiry (8), the receiver's clock as last heard (8) and the least that it shows by now (8), the asks that the receiver's two read leases run from (16), the sender's period (2), the period that it needs of others (2) and flags (1). A lookup takes 17 bytes and
the slot that answers it 33. A write takes 21 bytes before its key and its operation, and a result with no old value takes 17. Operations and all other messages are in postcard's encoding.
