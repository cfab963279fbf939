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
