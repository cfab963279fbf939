# When a node sends

> Replaced by [paced-rounds](paced-rounds.md). One scheduler now decides when a node sends.

Date: 2027-01-05

## The problem

A frame costs a node's thread 6 µs (Xeon) to 13 µs (EPYC) to send and receive, as much as 6 to 12 whole
lookups, and a node has 12 links at quarter scale. The first build read every ready link, did the work,
and sent on every link. At only 1M lookups/s its p50 was 0.8 ms on the EPYC machine: five and a half of
its 150 µs turns, because each of the four hops waited once to be read and once to be sent.

All figures are `auction` on 10 + 3, one run each unless said otherwise. The Xeon was also compiling, so
its p99 is mostly noise and the p50 is what to compare. The options are in a83297d, removed by 32bb7d2.

## Laps

Send on a few links, read what has come, and go on round. On the EPYC machine (20M keys, 6 s, BBR), p50 / p99 in ms:

| Frames between reads | 625k/s | 3M/s |
|---|---|---|
| All (the first build) | 0.76 / 2.17 | 1.23 / 6.62 |
| 3 | 0.49 / 1.27 | 0.83 / 1.90 |
| 1 | 0.48 / 1.12 | 0.79 / 2.10 |

On the Xeon (10M keys, 4 s, Reno, no cleaning), p50 in ms:

| Option | 625k/s | 6.25M/s | 8M/s | 10M/s |
|---|---|---|---|---|
| Laps, 2 frames (two runs) | 0.20, 0.17 | 0.50, 0.42 | 0.53, 0.49 | 0.86, 0.66 |
| Whole laps | 0.15 | 0.59 | 0.54 | 0.92 |
| Ticks of 200 µs, in phase on all nodes | 0.59 | 0.65 | 0.66 | 0.68 |
| Two threads, 8 nodes of 3 cores | 0.16 | 0.39 | 0.43 | 0.46 |

Laps gain a third where frames are dear and little where they are cheap, so we kept them, at 4 frames.
Ticks miss the 300 µs aim at low load. They do help where the network, and not the node, is short of
packets, which is why a least time between laps is an option ([scale](../../measurements/scale.md)).

## Two threads

The trial ran two members in each process, one that only stewards and one that only takes jobs. It is the
only option that moved the saturation point: 1.25M lookups/s a node at a p50 of 0.46 ms, where one thread
saturates near 1M without cleaning. But it took 27 cores to the others' 23, its p99 was 2.7 to 6.6 ms in
all three loaded runs, and it doubles the members and each memory server's links. We did not adopt it. It
is the first thing to build for a higher rate for each node; see [speed](speed.md).

## TCP or UDP

Ten threads sending 1,000-byte frames to each other in laps, with no epoll, on the Xeon: 4.4, 5.0 and
5.6 µs a frame on TCP, and 3.0, 4.1 and 4.1 on UDP. A quarter off the frames does not pay for our own
retransmission, fragmenting and authentication, and frames are not what saturates a node at this size. We did
not build UDP into the node, nor a limit of one frame in flight.

## Congestion control

The profile showed `bbr_main`. Both machines default to BBR, which paces frames with timers. With Reno the
EPYC's p50 / p99 went from 0.54 / 1.37 to 0.48 / 0.95 ms at 625k/s, and the p50 from 1.84 to 1.23 ms at
4M/s. Every link now asks for Reno. Spinning with `pause` instead of `sched_yield` made no clear difference.

## Later changes

- [cores](cores.md) has what became of the two threads, and a second measurement of UDP with cold caches, where it saved 40%.
- A steward with no callers sent to each memory server on every lap, though only writes waited, and they have 10 ms.
  On a node that sends over 40,000 frames a second such verbs now gather for 0.5 ms. This was not timed alone.
- Timing every command showed a lone caller's put at 1.2 ms when its key had a copy, against 0.1 ms otherwise. The
  invalidation waited for a frame to ride on, since the caller's own last request made the link look busy. After one
  wait in vain a link now does not wait for 200 ms.

## Longer turns for a node that is behind: no gain

A driven node with a backlog starts 64 requests a turn, reads every link and sends on four. We guessed that this fixed
cost of about a quarter kept it from catching up. The options were switched inside one running cluster (1934ff2 with a
scratch change): 5 driven nodes and 10 stewards offered 10M/s, four runs of 1 s each, in turn.

| Requests a turn, frames sent a turn | Share completed |
|---|---|
| 64, 4 (kept) | 0.89, 0.94, 0.95, 0.94 |
| 64, as many as came in | 0.68, 0.83, 0.82, 0.83 |
| 64, a whole lap | 0.76, 0.81, 0.79, 0.82 |
| 128, a whole lap | 0.84, 0.95, 0.95, 0.99 |

With 10 driven nodes at 13M/s, 256 requests and 4 frames was the worst of all (0.67 to 0.99, against 0.96 to 1.01). Two laps
then hold more lookups than the admission window. The order never varied, and the host was busy.

## Acknowledgements ride

A steward has spare time, so it sent each commit's acknowledgements at once, and the origins paid to receive frames that no lookup wanted. On a
dense node they now wait for the link's next frame, as invalidations do (19c23ee). Switched inside one cluster at 15M with ten stewards, the p50 was 0.55, 0.56,
0.71 and 0.70 ms without, and 0.51, 0.47, 0.70 and 0.64 with. Gathering writes' verbs for 1 ms in place of 0.5 saved no frames, and was not kept.
