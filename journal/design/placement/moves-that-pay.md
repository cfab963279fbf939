# Moves that pay

Date: 2027-01-10

**The problem.** On 73 machines with 65,536 shards, a run at 8M lookups a second moved 4,400 shards with no fault, and a move held its shard's writes for 25 to 314 ms in the mean.
On one machine, `clustered` had about the same p99 with the planner as without it.

## What a move gains

The planner took a move's gain to be the processor time that left the giver. But the taker does that work instead, so no time is saved. All the gain is that the work waits in a shorter queue.
The old rule so moved shards between two nodes that both had time to spare, and [held large ones back](heavy-shards.md#what-is-left) from a node that was drowning.

A node that is busy for a share ρ of its time is now taken to have a queue of ρ/(1−ρ), which goes on in a straight line from 90%. A move pays if the two queues together shrink, over the dwell time, by more than
its own work lengthens the taker's. That work includes 10 µs for each member, since all follow the map. The same rule relieves an overloaded node of tables of any size, which the rescue used to do.

For a second after a failure, no shard moves for balance. The writes that waited are then served in a burst, which [had been taken for a hot set](../../bugs/overload/kill-at-peak.md#three-causes).

## How long a move holds writes

The giver flushes its log, which takes up to two round trips, and proposes the move. That takes one round trip to the leader and back, and a commit. The heir then waits for the floor, which is two more round trips and a commit,
or at most 20 ms and two round trips. With 256 shards on the emulated cloud network, the giver's part took 19 ms in the mean. The rest of what the large cluster showed was queueing behind other moves and behind the planner.

These runs had six nodes and three servers on the cloud network without loss, 65,536 shards, and eight cores of a busy machine. Each is one run.

| Case | Change | Moves | Mean freeze, ms | Failed auctions, updates |
|---|---|---|---|---|
| `clustered` at 500,000 a second for 12 s | None | 2,390 | 141 | 2,441, 16,866 |
| | The new rule, the judge and [a quicker leader](../coordinators/work-follows-change.md) | 467 | 38 | 353, 1,653 |
| `steady` under the rank rule, which moves all that it can, in a debug build | The same | 52,714 | 216 | 0, 0 |
| | And a steward freezes 32 shards at once, and 8 more each millisecond | 48,392 | 121 | 0, 17 |

Spacing the freezes did not lower that run's latency: its auctions' p99 was 395 ms against 164, which one run on that machine cannot tell from noise. A window of frozen shards was the other way to bound them.
It was not built, since a node that is 120 ms away would then need over a minute to give up 6,500 shards.

Putting the coordinators' folders in memory changed nothing, so their disks were not the cause. In such a storm a tenth of all time goes to stewards' reviews of all their shards.

## Against static placement

The aim was 1.5 times static placement's rate on `clustered` and `heavy-shards`. **It is missed: the planner passed no higher rate, and with large tables it made things worse.**

These are three rounds of a release build on a 32-core EPYC, with 6 s for each rate and no ageing. The host took 160 s of processor time in the first round, and 8 s in the others. No answer was wrong.
A cell has the auctions' p99 in ms. "Failed" means that over 1% did.

| Workload | Rate | Static | Planner | Its moves | Mean freeze, ms |
|---|---|---|---|---|---|
| `clustered`, 10 + 3 on 24 cores, 4M keys | 3M | 30, 10, 3.8 | 54, 43, 13 | 92, 60, 69 | 17, 5, 5 |
| | 4.5M | Failed thrice | Failed, 660, failed | 0, 66, 65 | None, 26, 9 |
| `heavy-shards` with tables of 100 MB and 8 MB/s, the same shape | 2M | 1.7, 1.4, 1.9 | 2.6, 1.4, 1.7 | 1, 3, 2 | 4, 3, 4 |
| | 3.5M | 2.2, 2.1, 7.1 | 4.1, 5.4, 53 | 3, 2, 5 | 4, 3, 5 |
| | 5M | Failed, 2.1, 31 | Failed, 274, failed | 11, 2, 4 | 33, 4, 6 |
| `clustered` on the cloud network, 6 + 3 on 12 cores, 1M keys | 0.6M | 61, 61, 64 | 67, 62, 65 | 29, 55, 38 | 29, 21, 32 |
| | 1M | 136, 91, 90 | 125, 89, 114 | 0, 58, 21 | None, 27, 44 |
| `tight-memory`, 4 + 2 on 12 cores, 2M keys | 1.5M | Failed, 218, 229 | Failed thrice | 1, 254, 1 | 11, 15, 29 |

Both policies failed `clustered` at 6M and 8M, and `tight-memory` at 3M. The rates for `tight-memory` were chosen too high, so they compare nothing. The old planner was not run, so we do not know what the new rule changed here.

Our reading, which no run has checked, is that most lookups no longer reach a steward, so a hot one has little to give away. And the rule counts a move's processor time, but not that each write to a table that is still loading must first read the pool.
Counting that is the next thing to try.
