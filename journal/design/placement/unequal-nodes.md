# Moving shards to the nodes that have a core to spare

Date: 2027-01-10

**The problem.** The planner [gained nothing over static placement](moves-that-pay.md#against-static-placement) on `clustered` and `heavy-shards`, where the aim is 1.5 times its rate. Half of the nodes there have one core, and the others two.

## What limits static placement

A node with one core fills it. Static placement then fails while the second cores of the others stand idle: on `clustered` at 3M, eight nodes used 6.3 of their 12 cores, and the busiest 0.93 of its one.

The planner could not see that. A node reported the time of its own turns, and its program's time on the same core was missing. That node said 65%, and the nodes with two cores 42 to 54%.
So hot shards went to nodes with one core as readily as to others.

Hot writes are also the smaller part of a steward's work. In that run the cleaner moved 1.8 records for each write, and that work follows the cold shards. So it is not enough to move the hot ones.

## What the best placement would pass

| Placement | Measured by | Rate |
|---|---|---|
| Static | `clustered`, 8 + 3 on 16 cores of a busy machine, one run | Completes 3M, and fails at 4M |
| No shard on a bidder's core | The same 12 cores as 8 bidders and 4 nodes that only steward, two runs | Completes 5M, with a p99 of 7 ms |
| No shard on a node with one core | Such a node in `heavy-shards`, 10 + 3, at 5M on a quiet machine | It still used 0.7 to 0.8 of its core, so it would be full near 7M. Static placement first failed at 6.5M. |

So the most that any placement gains is about 1.5 times on `clustered`, and under 1.2 on `heavy-shards`. Lookups are made by the node that is asked, and no move takes them away.
`heavy-shards` leaves even less to move, probably because its pool is so large that little is cleaned.

**`clustered` does not allow that placement.** Its nodes' memory holds 149 shards each where the mean is 102, so the five with one core must keep over half of theirs.
Pooling the rest is no way out: a steward was 1.6 and 2.6 times as busy for pooled shards as for owned ones, in two pairs of runs of `steady`.

## What changed

| Change | Why |
|---|---|
| A node reports the time that the rest of its process takes from its last core. Its pressure is held against what is left. | That is measured, and needs none of the half minute in which a node's speed is learned. A thread counts as having at least a third of a core, or a program that polls would make every node look full. |
| A node with under four fifths of another's capacity is relieved outside the ration. | At 3% of the shards a minute it would have taken eight minutes. |
| A full node takes a hot shard in exchange for its coldest. | The nodes with two cores were soon full of cold shards, and the next hot set then went to the nodes with one. |
| Cold shards do not pass between two nodes that are about as pressed. | The nodes with one core passed up to 60 at a time among themselves. |
| A table over 32 MB counts as 1.6 times its load while it is read, and no taker is given more than it then has time for. | That is what a pooled shard costs. |

The first try at the last rule counted the heavier load as if it would last. The hottest large shard could then go nowhere, and two tests of overloaded nodes failed.

## Runs

These are three rounds of a release build on a quiet 32-core EPYC, with 10 + 3 on 24 cores, 4M keys, 4 s for each rate and no ageing. The host took under 0.4 s in each. No answer was wrong.
The tables of `heavy-shards` had 50 MB and loaded at 4 MB/s. A cell has the auctions' p99 in ms, and "failed" means that over 1% did. The planner had only the first two changes (9b1aeaf8).

| Workload | Rate | Static | Planner | Its moves |
|---|---|---|---|---|
| `clustered` | 2M | 1.6, 2.0, 1.5 | 1.5, 1.5, 1.6 | 154, 45, 87 |
| | 3.5M | 2.9, 3.6, 2.4 | 22, 4.7, 5.3 | 115, 112, 124 |
| | 5M | 598, 332, 65 | 185, 90, 219 | 61, 79, 32 |
| | 6.5M | Failed thrice | Failed thrice | 0 |
| `heavy-shards` | 2M | 2.2, 1.4, 1.3 | 1.4, 1.6, 1.5 | 5, 5, 4 |
| | 3.5M | 1.6, 1.5, 1.9 | 1.6, 3.7, 1.8 | 4, 5, 2 |
| | 5M | 2.9, 4.8, 3.1 | 11, 27, 3.9 | 4, 5, 2 |
| | 6.5M | 72, 247, 283 | Failed thrice | 0, 3, 14 |

**The aim is missed, and that planner was worse than static placement in the middle.** It did empty the nodes with one core of `heavy-shards`, to a shard or two each. But the others did not use their second cores.
A caller runs its node on its own thread until that thread never sleeps, so a node that was given shards queued just as the giver had. The gain therefore needs stewarding on a thread of its own.

Each rate also had a shift and its moves within 4 s. In one timeline, the 100 ms with 55 moves had a p99 of 5.9 ms after 1.3.

**The finished planner has not been timed on a quiet machine.** With the detached reader, on a busy one, it filled the nodes with two cores to their budgets within a run of 5 s, and they stayed under half busy up to 3M.
Both policies' p99 then swung between 5 ms and failure with the host, which compares nothing.

That machine also gave these two pairs of runs, of a debug build on 12 cores with 6 s each.

| Workload | Static: the auctions' p99 in ms | Planner | Its moves |
|---|---|---|---|
| `clustered` on the cloud network, 4 + 3 at 0.4M | 68, 78 | 70, 65 | 0, 0 |
| `tight-memory`, 4 + 2 at 0.6M | 16, 61 | 93, 246, and 0.2% failed in the second | 2, 0 |

On the cloud network no queue is as long as a round trip, so the planner rightly moves nothing. On `tight-memory` it was worse both times, though the host's load rose meanwhile. It made next to no moves there,
so we suspect the cost of owning and pooling up to a fifth of the shards at each shift. That was not traced.

## How long a move holds writes

This did not change. The giver's part took 3 to 7 ms on loopback below saturation. A whole move is about eight round trips and two commits: the flush, the proposal, and the heir's wait for the floor.
The heir could raise the floor at once, but every node that had yet to get the new map would then send all its lookups to stewards.
The next thing to try is to announce the heir in the map before the freeze, so that the floor rises while the giver still takes writes. That changes what a reader must check, so it needs the simulator's rules first.
