# Each node reads from one side of the pool

Date: 2027-01-06

## The problem

With 13 stewards, half of a bidder's frames were to and from the 12 memory servers, and the servers took 4 of 22 busy cores. Every record has two copies, so a node should not need all the servers.

## Options

With copies on any pair of servers, a node needs 11 of 12 to cover all pairs. Preferring servers in a fixed order, different for each node, leaves the last few with less to do but still gets each a frame in most rounds.
Fixed pairs would halve the servers too, but a lost server's partner would then serve its whole repair. **Two sides** halve them and leave six partners: a segment's copies go to an even and an odd server, and a node prefers
the side of its seat. A slow or full link still sends reads to the other copy.

## What it gained by itself

`auction`, 40 + 12 on a Zen 3 machine, 13 stewards, one run of 2 s for each cell (4e07466).

| | Pool frames a lookup at 2M | Cores at 2M | p50 / p99 at 2M | At 4M |
|---|---|---|---|---|
| Either copy | 0.074 | 20.6 | 6.5 / 14.6 | 12.1 / 49 |
| Own side | 0.045 | 18.5 | 6.2 / 12.5 | 9.2 / 22 |

## What went wrong

- The allocator is part of the replicated state machine. The test that replays the last release's logs failed at once: an upgraded coordinator would have computed another map from the same log. Sides now apply only to
  a state that has been upgraded.
- With 13 servers, filling the new one moved 2.1 times the records that it had to. Sides now apply only while they are equally large. A replaced server takes the next id, so a pool can lose its sides that way. That costs speed only.
