# Whether a crowd gets members evicted, and what the coordinators still spend

Date: 2027-01-10

[The rehearsal with 200 servers](two-hundred-servers.md) failed its own check that no live node is evicted, and we suspected its stand-ins. All figures here are from single runs of the tests' build, on 12 cores of a crowded Xeon VM.

## The evictions were the stand-ins'

Forty stand-ins and all 200 stand-in servers shared one lock on their model, which was held nearly all the time. A stand-in renewed its lease only after it had had that lock. Now renewals and the servers' answers do without it.
The steps, sizes and checks are the same.

| | Before | After |
|---|---|---|
| Live members evicted | 18 | None |
| A node dies, alone or with a server and the leader: every other has its shards after | 1.9 to 4.4 s | 0.7 to 1.2 s |
| The same for a node and the leader, among 440 members | 5.7 s | 1.4 s |
| 400 members that join at once have leases after | 10.3 s | 10.3 s |
| The leader at the peak rate, over all its threads | 74% of a core | 62% |
| The same beside the crowd | 95% | 106% |

A first try freed only the renewals. The servers' threads then piled up behind the lock until the process could start no more.
Some leases still ran out for a moment while the pool filled and beside the crowd. The planner moved 5,906 shards beside the crowd, probably because the model's stewards report a load that grows with the number of members.

This says nothing of 400 real nodes, which need about ten cores when idle, and so starve on one machine.

## Where the coordinators' time goes

`auction` with 40 nodes and 12 servers, at 1.5M lookups a second. The three took 0.5 cores together, with 66 entries a second.

| Thread | Share | Its largest part |
|---|---|---|
| Raft | 36% | Waking and sending, for stamps and roll calls |
| Decisions | 31% | The review of the group, at 12% of the whole, of which the judge is half |
| Leases | 19% | Waking and sending |
| Disk | 12% | Syncs |

No part is large, and the planner is under 3%. Most of it is a cost for each entry and each renewal, so only fewer of those would help. We changed nothing.

## Not done: slower heartbeats to the pool

An idle member reads each server every 80 ms, and with 159 servers its thread was busy for 3 to 4% of the time. A server is marked down when most members miss it, so idle members that asked less often would delay that for the busy ones.
They would first have to lose their vote on servers.
