# Writes that were too old to outlast their steward

Date: 2027-01-10

## The problem

When a node and a memory server died in an overload, [other nodes' clients got `UNKNOWN`](../../measurements/breaking-windows-and-reserves.md#a-node-and-a-server-die-in-an-overload). We had blamed slow recoveries.

The simulator shows it with four nodes, and four servers whose links carry 20 MB/s. Each node's clients begin 2,000 jobs a second, half of them writes of up to 20 KB. A node, a server and the leader then die together.
In the one seed that we traced, the node was evicted within 0.5 s. But the write was 1.24 s old when its steward died, and had 0.56 s left.

An origin sends no queued write with under 1 s left, so that it can outlast its steward. The steward had no such rule, and kept a write until it was overdue, at about 1.3 s.

## The design

For a second after an origin has said that it refuses live writes, the steward counts as overloaded. It then refuses each write that has waited 100 ms there and has under 1.25 s left (`steward/src/write/key_queue.rs`).
That costs no work, since the origins have others to send. Outside an overload nothing changes, so a failover or a late server still gets the whole of a write's time.

| Rule | Seeds with `UNKNOWN` | Updates' p99 in them, ms |
|---|---|---|
| Before | 8 of 32 | 1,208 |
| Refuse any write with under 1 s left, even as it comes | 0 of 24 | 923 |
| The same with 1.25 s | 0 of 24 | 789 |
| 1.25 s, once it has waited 250 ms | 1 of 32 | 973 |
| That, and reading ahead in pieces | 2 of 32 | 990 |
| **The same after 100 ms** | 1 of 32 | 906 |

With no death, the old rule completed 12,757 updates in two seeds and the last one 12,882, with a p99 of 1,242 and 856 ms.

**The rules that did best were not kept.** A write may have only 1.1 s from its start, and the Redis port shortens those that waited in the socket. By reading, an overload would have refused every one of them.
Taking any wait for credit for an overload gave a p99 of 621 ms. It was not kept either, since crowded hosts make such waits at a light load.

## Reading ahead in pieces

A node whose own port is full [takes a steward for silent](../../measurements/breaking-windows-and-reserves.md#one-narrow-port), and its read of that one's log holds up its appends. On a link that has a queue, that read now begins with one window and doubles.
This had been left out for fear of slower recoveries. The table shows no difference that 32 seeds can tell. Seed 5 of `--links narrow` had 14 `UNKNOWN` and now has none, and its updates' p99 fell from 1,107 to 487 ms.

## What is left

- **A double failure can still give `UNKNOWN`.** A write may wait 0.5 s in its line before the overload is known, and a logged write cannot be refused. Bulk writes alone never make a steward count as overloaded.
- **Links that narrow.** Ports that fell to 10 Mbit/s under 3,300 jobs a second at each node gave `UNKNOWN` in 4 of 4 seeds, and in 2 of 2 with the first form of this rule. The excess is in sockets by then, where no steward can refuse it.
  A narrowed path is known after 150 ms, and what is sent meanwhile takes as many times longer as the path is narrower. By that count, a busy path may narrow about 12 times. To know it sooner without cutting crowded hosts needs the kernel's count of lost packets.
- **Full threads.** We had planned to add a steward's own turns to the time that it keeps for a write. By reading, they are in it already, since the pool's round trips end when the steward looks.
  With a step of 250 µs and more jobs than steps, two seeds had 215 `UNKNOWN` with this rule and without. There the origins' own turns grew until they ended requests after 2.1 s.
