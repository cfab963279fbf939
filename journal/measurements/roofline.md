# The roofline for 40 bidders and 12 memory servers

Date: 2027-01-06

At 25M lookups and 3M updates a second, a bidder makes 625,000 lookups and 75,000 updates. Copies answer about 30% of the lookups, so
about 435,000 ask a steward, and 390,000 then read a record of 400 bytes. About 50,000 updates are puts, and the rest combine.

## What no way of sending changes

All figures in this section and the next are arithmetic.

| A second | One bidder | One memory server |
|---|---|---|
| Record reads | 390,000, 160 MB | 1.3M, 530 MB |
| Reads of a put's old head | 50,000 as a steward | 170,000 |
| Swaps, with the cleaner's | about 200,000 as a steward | 670,000 |
| Appended bytes, with the cleaner's | about 80 MB as a steward | 270 MB |
| Asks and answers | 18 MB each way | |

A server takes about 4M reads a second with their share of swaps and appends when frames are large (memory-server.md), so that is a third of its
core. A node's own work was 1.1 µs a lookup with warm caches on Zen 3, or 0.7 of a core. The rest is frames.

## Frames

A bidder's round has an ask and an answer for each steward, and a request and a reply for each server that it reads from. Here the period is 1 ms, which
is about what a p99 of 2 ms allows, and a frame costs its two ends together 10 µs on a stream or 6 µs as a datagram.

| Option | Frames in a bidder's round | Cores for each bidder | Frames a second at a server, in and out | Cores there |
|---|---|---|---|---|
| Rounds to 40 stewards, streams | 78 + 24 | 0.90 | 80,000 | 0.40 |
| The same with datagrams | 78 + 24 | 0.59 | 80,000 | 0.40 |
| And 13 stewards | 26 + 24 | 0.28 | 80,000 | 0.40 |
| And [two sides](../design/lookups/two-sides.md) | 26 + 12 | 0.22 | 53,000 with the stewards' writes | 0.27 |
| Index copies in groups of 8, two sides | 14 + 12, and the writes' | 0.14, and about 0.3 for writes | 80,000 | 0.40 |
| All shards pooled | 24 + 12 | 0.18 | over 120,000, and 2.9M more verbs | over 1 |
| The whole index at every bidder | 12 | 0.06 | 40,000 | 0.20 |

With 13 stewards each does three times a bidder's share of steward work, which is more than one thread has at this rate. The planner must then use more.
Copies in groups need writes to reach all 40 stewards and five holders each, which takes back what the lookups gain. The last row is the only one with a single
round trip, as Valkey has. But 40% of the data's size is 30 bits a key for each bidder, and a record's address alone takes 35.

## Measured beside it

On a 32-vCPU Zen 3 virtual machine with all 52 processes, 13 stewards, datagrams and a period near 3 ms, at 3M lookups/s:

| | Assumed | Measured |
|---|---|---|
| A node's own work for a lookup | 1.1 µs | 2.6 µs |
| The kernel's work for one end of a frame, at a node | 3 to 5 µs | about 10 µs |
| A memory server's time for a request and its reply | 10 µs and the verbs | 27 µs with 23 reads, 42 µs with 35 |
| The generator, for a lookup | | 1.35 µs |

No function had over 3% of the nodes' time. Everything is about twice as dear as assumed, and we take the cause to be cold caches: a process
runs for some 200 µs and then loses its core or lets it halt. The machine has no performance counters to confirm that. A model of the same
traffic with no store behind it paid as much for a frame (about 25 µs for both ends), and on that day it too missed a p99 of 10 ms, with 11.4 ms at 2M and 14.9 ms at 6.25M.

So 8.3M on those 32 cores would take 33 cores for work and generators alone, before any frame. Fewer frames cannot get there. It needs the work itself
to be halved, which means fewer cache misses for each lookup and each write.
