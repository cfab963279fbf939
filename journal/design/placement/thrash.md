# Telling a hot set from noise

> Partly replaced by [one-judge](one-judge.md). The judge and the balancer do what the rescue did.

Date: 2027-01-06

**The problem.** A bulk load of 4,096 shards on 40 real machines made 16,528 moves. With 40 nodes on one crowded host, a load, a
steady run and an overload made 8,834 in 60 s. The planner's model made none, since its counts were purely random.

Real reports under static placement showed why. Each is 100 ms of one node.

| Traffic | Spread of the nodes' loads | Greatest load over the mean | Spread of that node's shards, beyond chance |
|---|---|---|---|
| Even, keeping up | 0.06 | 1.1 to 1.3 | 0 |
| Bulk load | 0.2 to 0.6 | 1.4 to 11 | Mostly under 0.4 |
| Even, overloaded | 0.25 to 0.5 | 1.6 to 4.4 | Under 0.2 |
| `clustered` | 1.3 | 7 | 1.1 |

A backlog raises all of a node's shards alike, and a hot set does not. So the planner acts at once only on a node whose shards differ, it measures
the jitter of the loads, and it rations every other move to a thirtieth of the shards in a minute. The model now plays back 12 s of those reports.

| Moves | Recorded bulk load, 60 s | Recorded overload, 60 s | Real load, steady run and overload |
|---|---|---|---|
| Before | 20,179 | 21,774 | 8,834 |
| Skew, jitter and the ration; a swamped node rescued after 0.8 s | 1,135 | Under 205 | 405 |
| Rescue after 2.6 s in unsteady traffic | 137 | Under 205 | 392 |
| And rationed then (chosen) | Under 205 | Under 205 | 291 |

The last real run also had [reserves](fewer-stewards.md). It made no move in the load or the steady run, and all 291 in an overload in which eight starved nodes were evicted.

The rescues were of nodes that worked off a backlog while the rest idled, and then of four nodes that shared two starved cores. Callers that wait for their
answers make whichever node is slowest look swamped.

## A slow node

The first rescue went by busy time, passed in the model, and did nothing for a real node that was stopped for 8 ms in every 10. That node kept up by taking more requests
at once, and was 66% busy beside the others' 42%. But its requests waited 8 to 20 ms against 1.3. Nodes now report that wait. In one run with it, the first
shards left after 0.9 s, and 10 of the node's 11 within 2 s. A limit of 2 ms also caught nodes whose cores had other tenants, so it is 4 ms.

## Large tables

A rescue ignores what a table costs to load. For other moves, relief has to repay the load within the dwell time, and no longer within half of
one workload's shift. The dwell time of 10 s is a promise to operators, and the only span that the planner assumes. The model is tested with shifts every 3, 10 and 30 s.
One real run of `heavy-shards` at 0.9M made 11 moves in four hot sets, and no sample showed a node over 78% busy.

## A steward that understates its load

The model's nodes used to report all that was asked of them. Real ones report what they get through. With that, an emptied node took 14 understated shards and stayed at 1.47 times
the mean for a whole shift. New shards now count three times in choosing a taker, and the busiest stays within 1.25.

## What is left

- A rescued node is not refilled when it recovers. It gets shards only when others are pressed.
- One real run of `clustered` on ten nodes moved 296 of 1,024 shards within a second in the middle of a shift, while the host slowed all nodes. We did not trace it.
