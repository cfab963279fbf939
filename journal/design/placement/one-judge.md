# One judge for slow parts

Date: 2027-01-10

**The problem.** On 73 machines with no fault, 31,000 shards moved in five minutes, and a server was set aside five times in ten. Each time thousands of tables went stale, which cost far more than the delay had.
Three mechanisms each reacted to slowness by itself: [lateness](late-parts.md), the planner's [rescue](thrash.md), and probation. None asked what its step would cost, and a fourth rule then gave the shards back.
They also left a gap. A node's own long turns excused its round trips, and the rescue needed load, so a throttled node under a light load kept its shards for good.

[The manual](../../../docs/internals/coordinators.md#late-parts) has the rules that replaced them. This entry says why they are so.

## The choices

| Question | Chosen | Why not the others |
|---|---|---|
| When is a step worth it? | When the harm so far equals its cost, as in the ski-rental problem | Nobody knows how long a delay will last. A fixed wait is too short for a server of 490 GB or too long for a node of 5 MB. |
| What does a step cost? | 0.2 s plus the time to copy the data, and 10 s at most | Without the bound, a full server that is 20 ms late would be borne for over an hour, although repair is paced and hardly felt. |
| What about delays that fail requests? | From 80 ms on, 0.2 s whatever the size | A server that is 400 ms late gives `UNKNOWN`, so its death would cost less. |
| What is usual? | Six times the peers' mean distance from their median, over 5 s | A slack of 4 ms is under the jitter of a cloud. The present distance alone is zero while only two hosts in twelve are crowded. |
| How does it learn that delays pass? | A part must do twice the harm that has lately passed by itself in another | Doubling the pause after each step soon leaves a part that is really slow alone for a quarter of an hour, and still wastes each step on a passing one. |
| Who are a node's peers? | The stewards | With 10 stewards among 40 members the median member does next to nothing, so in a bulk load every steward would stand out. |
| How is a starved thread seen? | By how overdue its polls are | The gap between polls is 10 ms on an idle node. Busy time misses a stop that falls in a sleep. |
| Does a node that is well again get shards? | Only when the others are three quarters busy, or to relieve one of them | Giving them back doubles the moves, and a narrow link looks well as soon as it has no shards. Never giving them back would lose that node's processor for good. |

The rescue also halved the load of a node that had no time left. The balancer now does that, since it [weighs relief by the giver's queue](moves-that-pay.md).

## Runs

These had four or eight cores of a machine with a load of about 100, so they count steps and say little of latency. Each figure is from one run.

| Case | 0.5.0 | With the judge |
|---|---|---|
| Six servers take turns at being 8 ms late for 5 s | Two set aside, 300 stale tables | None set aside, no stale table |
| Two hosts at a time lose 80% of their time for 3 s, over 36 s | About 500 of 1,024 shards move | 38 move |
| A node is stopped for 80 ms in every 100, under a light load | It keeps its shards with no warning, and 15% of the others' writes take over 50 ms | It is emptied and warned of, and 0.1% do |
| One of eight links takes in a tenth as much, in a bulk load | 1,700 moves | 128 moves, which is that node's share. Credit had come too. |

The simulator's scripts for slow parts pass unchanged.

A release build then ran each case three times, on eight cores of a quiet 32-core EPYC whose other cores ran benchmarks. It had credit and the new shedding, but not yet the bound on relays. The host took 160 s of processor time in the first round, and 8 s in the others.

| Case | Three runs | Verdict |
|---|---|---|
| Late servers in turn | None set aside, and under 0.05% of the puts failed. 1.4, 0.8 and 0.6% of the auctions did. | The first missed the aim of 1%. |
| Crowded hosts | 368, 30 and 207 moves, and none set aside. 22,647, 3,052 and 28,931 updates failed. | Missed. Updates fail even with 30 moves, and none had failed in the run above. |
| The throttled node | Under 0.05% of the writes took over 50 ms. | Held |
| One narrow link | 1,586, 1,111 and 818 moves. Puts fell from over a million a second to 19,000, 125,000 and 116,000. | Missed |

Relays then multiplied frames without bound. With that mended (d93b0b21), three runs of the narrow link on our own machine each moved that node's 128 shards and no other, evicted nobody else, and stored 542,000 to 561,000 puts a second.
The crowded hosts were not run again, and their moves were not traced.

## What it costs

A small delay is borne for longer. A server that holds 800 MB and is 8 ms late was set aside after 1 s, and now is after about 30 s. Lookups avoid it meanwhile, but writes to its tables bear the delay.
A second part that turns slow within a minute of a step waits for the rest of that minute, unless it fails requests.

## Wrong guesses

- **A node that the judge finds usual can be left to the balancer.** In the model, once crowded hosts had become usual, the judge rightly did nothing. The balancer then found those nodes swamped, and made 146 moves of 96 shards.
  It now leaves alone any node that is far behind just now, and learns nothing from its busy time meanwhile.
- **The rescue can just go.** Three tests of nodes that are half as fast then failed, since the balancer's ration allowed too few moves. A node with no time left is now exempt from the ration, in live and steady traffic.
- **A node that is evicted without shards has nothing to answer for.** A node on a narrow link was emptied, evicted, and given its share as a newcomer. Its next life now inherits the verdict.

## Not built

The time that writes wait for a steward's credit is no evidence. Callers that wait for their answers pile all their writes up at whichever steward is slowest, however slightly.

## A server that returns

A server that had been set aside for 5 s got four times its share of new segments. The allocator gives an emptier server at most half as much again. But the cleaner also favoured it with a replica of every second segment,
which was meant for small pools and for filling a new server with records that nobody overwrites. While clients write 32 MB a second or more, it now gets only half of its share that way.
Spreading is then less exact, so more records move for each that reaches that server. With few writes it is as before.
