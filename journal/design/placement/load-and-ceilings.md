# Stewards are relieved by load, and refusals show their ceilings

Date: 2027-01-10

## The problem

[The second run on 75 machines](../../measurements/second-run-with-credit.md) showed three faults of the planner.

| What happened | Cause |
|---|---|
| Calling the last six stewards moved about 17,000 of 65,536 shards, in and just after an overload. | Each was given its share by count, which makes 9,830, at up to 600 a turn. That went on after the load had ended. |
| No steward was called while 18% of the updates were refused. | Only busy threads counted. |
| A steward on a crowded host kept 1,496 shards, and a recovery dealt it more. | The balancer left late nodes to the judge, and the judge found no delay that stood out from the noise. |

A fourth was found on the way. **A node that its caller drives reported 70 to 80% of busy time at any rate,** even while its thread used 0.6 of a core. The caller's sleep between two steps counted as time in which the node was kept from its work.
So attached stewards looked saturated, and detached ones idle. The judge blames no thread while the typical steward is 75% busy, which may be part of the third fault. Reports now leave that sleep out.
Cleaning and bulk writes still go by the old figure, since their paces were tuned with it.

## What changed

| Change | Why this way |
|---|---|
| Stewards beyond those that the least number and the index call for are *extra*, and are owed no share. The balancer gives them the hottest shards, and cold ones only until the giver is within 6% of the mean. | Which are extra follows from the map, so a new leader does not fill them either. A node that was emptied for being late counts as extra too, which replaced a rule of its own. |
| Under load, at most 128 shards move in a turn. Drains are exempt. | Following that many takes about 1% of each member's time, by the cost model's 10 µs a move. The limit was 2,048 with 65,536 shards. |
| Each node reports its live writes that ran out of time, by steward. One that over √n origins name for 1.4 s is *refusing*. | An origin that is slow itself names every steward. One that sheds lookups says nothing, and neither does any while the pool is tight. |
| If its thread is not full, the load that it got through is its *ceiling*, and it counts as at least as busy as its load is near that. The ceiling doubles in a minute without refusals. | The same pressure then calls reserves, relieves a crowded steward and keeps shards from going back. If most stewards have a ceiling, the others are given the median. |
| Refusals call stewards again only if the last call let 5% more through. | A slow pool makes every steward refuse, and would have called them all. |
| While most of the load is with detached stewards, an attached node that could detach counts as one of them. | Its own lookups made a reserve look as busy as those that it was to relieve. No test covers this one. |
| A recovery deals nothing to a node that is late or has a ceiling of its own, unless half are such. | It was the lightest, and so got the most. |

These ran in the coordinators' model, and not yet on separate machines. With 34 of 40 stewards, 4,096 shards and four hot sets in 40 s of overload, under a tenth of the shards move, and none afterwards.
A steward whose ceiling is half its load stops refusing within 3 s. With no hot set at all, six more stewards would still take about 8% of the shards.

## What failed

| Try | Result in the model |
|---|---|
| One rule in place of three: help any node over 75% busy if another has under three quarters of its pressure, after 0.6 s | 9,997 moves of 4,096 shards in a minute of the recorded overload, and 381 of 2,048 among noisy hosts, where 204 are allowed. A learned speed is too noisy to act on so soon. |
| Learning the cost of a steward that has just been called | 261 late moves, probably since it seemed far cheaper than it was and got too much. |
| A ceiling for any steward that refuses | A steward whose full thread had caused it was still held to be busy minutes later. |
| A ceiling from any one turn in which the thread was not full | Refusals are reported for a turn or two after a spell has ended, so most spells left one. |

So the planner did not get one cost model in place of its rules. It grew by about 200 lines.

## Against static placement

**The aim of 1.5 times is missed. The planner passes no higher rate on either workload, and this shape has hardly room for one.**

The first runs had a release build on a 32-vCPU AMD EPYC, with 10 + 3 on 24 cores, 4M keys and 5 s for each rate, so each has one shift. The build had the changes above, but not the corrected busy time or that day's new cleaning.
The tables of `heavy-shards` had 50 MB and loaded at 4 MB/s. A cell has the auctions' and the updates' p99 in ms, and a pass is bold. The host took 16 s from the runs marked †, and at most 5.3 s from the others.

| Workload | Policy | 3M | 4M | 5M |
|---|---|---|---|---|
| `clustered` | Static | 2.2, 12 †; **1.6, 9.1** | 3.5, 15 †; **1.7, 9.0** | Failed †; 73, 64 |
| | Planner | 71, 139 †; **1.7, 9.2** | 2.6, 13 †; 2.2, 14 | Failed †; 93, 113 |
| With 100 MB a node | Static | **1.7, 8.8** | 2.4, 12 | 6.2, 26 |
| | Planner | **1.8, 9.7**; 2.1, 11 | 2.4, 13; 2.4, 16 | 82, 118; 15, 71 |
| `auction`, with two cores for every node | Planner | | | 2.2, 10 |

| Workload | Policy | Rates | p99 |
|---|---|---|---|
| `heavy-shards` | Static | 4M, 5.5M | 2.3, 12; 206, 84 |
| | Planner | | 1.7, 10.6; 2.1, 14 |
| `tight-memory` | Static | 1.5M, 2.5M, 3.5M | 6.0, 18; 4.5, 38; 21, 58 |
| | Planner | | 3.6, 15; 6.1, 35; 28, 62 |

- **What limits static placement** is a node with one core. Its thread used 0.75 to 0.8 of that at 3M, 0.8 to 0.9 at 4M, and over 0.9 at 5M.
- **What limits any placement** comes just after. `auction`, with an even load and five more cores, also failed at 5M, where the three servers used 2.5 cores. 1.5 times what static placement passes would be 4.5M to 6M.
- **Cold shards cost their takers more than the planner thinks.** With the planner the updates' p50 at 4M was 5.7 to 6.9 ms against 4.8 to 5.9, also in a run that had no move. The takers reported only 30% of busy time.
  We suspect their bursts of cleaning, which follow the cold shards. They also walked up to 47,000 pages of index at 4M, where static placement walked under 1,000.
- **A move** kept its shard frozen at the giver for 4 to 7 ms in the mean below saturation. The 100 ms with the first 70 to 130 moves had p99s of 4 to 16 and 33 to 42 ms. Even one or two moves of hot shards raised the updates' p99 by 3 to 6 ms.
  The share of hot features that copies answered did not change. At 4M third rounds rose from 11 to 15% of the batches to 17 to 28%.
- **The first moves come 100 to 400 ms after a shift,** and the last after about 700 ms. Latency was over the limit for 300 to 1,000 ms at 3M.
- On `tight-memory` the planner gains nothing that these runs can show.

A hot set on two nodes makes the balancer level all ten, in 80 to 280 moves. Three tries let only the hot nodes move shards outside the ration (the last is f7e717a9).
In the model they left a slow node at 1.17 or 1.23 times the mean where 1.15 is required, or missed another test's 1.1 by a hair. None was timed.
The next thing to try is a pressure that comes from the time that writes spend at a steward. Busy time overstates a node whose frames grow with its load, and understates one that cleans in bursts.

### With the corrected busy time

Commit bc38c6b2 ran the same shape three times with each policy in turn. The host took under 0.6 s from each. One static run of `heavy-shards` did not end within the 28 s that it was given.

| Workload and rate | Static | Planner | Its moves |
|---|---|---|---|
| `clustered`, 3.5M | 8.1, 18; 5.0, 24; 2.2, 10.2 | 2.1, 12; 2.1, 12; 1.8, 10.4 | 176, 161, 193 |
| 4.25M | 3.8, 14; 12, 41; 2.7, 13 | 3.9, 20; 2.4, 14; 2.6, 19 | 176, 58, 112 |
| `heavy-shards`, 4M | **1.6, 8.7**; **1.7, 9.4** | **1.8, 9.8**; **1.7, 8.9**; **1.7, 9.5** | 5, 1, 0 |
| 5.25M | 2.3, 14; 2.4, 12 | 2.4, 12; 2.2, 11; 3.1, 15 | 5, 6, 9 |

At 3.5M the planner's auctions were the quicker in each round, but neither policy passed. The first sitting's gain on `heavy-shards` did not come again. In one run at 4.25M, 136 moves within 200 ms took the auctions' p99 to 118 ms.

On the cloud network, a debug build ran `clustered` with 4 + 3 on 12 cores of a busy machine, twice with each policy. The planner moved nothing at 0.4M and 0.8M.
The auctions' p99 was 72 and 101 ms at 0.4M and 94 and 129 at 0.8M for static placement, and 71 and 85, and 100 and 202, with the planner. Those differences are the host's.

## The simulator's links

Of the 10,000 seeds that are wanted, 440 were run, on b1f02f31 and so before these changes. They were 120 each of `--links cloud`, `crowded` and `full`, and 80 of `narrow`, from seed 1000 on. A seed takes 1 to 3 s of a core.
None had an eviction or a stale table, and two narrow ones failed.

- In seed 1029 a shard moved twice. The narrow node had joined after the cluster formed, was given its share, and was then emptied. Seed 2000 shows the same with these changes. It is not fixed, since nothing shows a narrow port before it carries load.
- In seed 1078 a write ended as `UNKNOWN`. It was not traced.
