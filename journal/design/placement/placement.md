# Placement: gain against cost

Date: 2027-01-05

**The problem.** A hot set that falls on a few stewards overloads them, and only a move helps. But moves that
chase noise freeze shards for nothing. The planner has to act within 500 ms of a shift and never on even load.

Real runs are of 10 + 3 without cleaning, on two 32-vCPU EPYC VMs with shared hosts: a Zen 5 (3M keys, 6 s a run)
and a slower Zen 3 (5M keys, 4 s). The model is
`cargo run --release -p hotshard-control --example placement`, which drives the real planner with Poisson counts.
Its nodes' demand is 40% fixed, and its moves cost nothing. On *shared* hosts a node's speed wanders by 6%, and on
*uneven* ones by 20%, with stalls. Both were set by eye from real runs.

## The three policies

`clustered` at c60da66. Each run's p99 in ms; a run also fails if its shift's p99 is over 2 ms.

| Machine, lookups/s | Static | FlexKV's rank rule | Gain against cost |
|---|---|---|---|
| Zen 5, 4M | 0.96 | 1.60 (shift 2.27) | |
| Zen 5, 5M | 18.8, 1.28 | 1.50 | 1.85 |
| Zen 5, 6M | 4.77 | | 1.10, 1.11 |
| Zen 5, 7.5M | | | 1.94, 1.09 |
| Zen 3, 2M | 4.86, 1.80, 1.70 | 1.84, 1.47, 1.50 | |
| Zen 3, 3M | 4.80, 2.96, 3.02 | 6.53, 3.06, 2.25 | 3.20, 1.94, 2.25 |
| Zen 3, 4M | 61, 3.04, 67 | | 3.47, 2.94, 225 |
| Moves in a run | 0 | 1,400 to 2,100 | 34 to 117; 282 in the 17 s at 5M |

An earlier sitting on the Zen 5 (439465f, 5M keys) passed nothing, `steady` at 7M included. At 6M the three had
363, 354 and 4.0 ms, and the planner had 24 ms at 7M and refusals at 8M.

The model gives the busiest node's demand over the mean 500 ms after a shift, as the median of 20 shifts:

| Shared hosts | Static | Rank rule | Gain against cost | Moves in 10 s: rank, gain |
|---|---|---|---|---|
| 10 nodes, even load | 1.09 | 1.08 | 1.09 | 3,585, 0 |
| 10, `clustered` | 1.90 | 1.95 | 1.09 | 3,345, 81 |
| 10, `clustered`, half the nodes half as fast | 2.35 | 2.50 | 1.12 | 3,345, 72 |
| 40, `auction` | 1.48 | 1.50 | 1.23 | 14,063, 49 |
| 40, `clustered` | 5.29 | 5.16 | 1.38 | 14,364, 220 |

The rank rule runs once a second, so 500 ms is unfair to it: after 10 s it reaches 1.17, 1.53, 1.46 and 1.81 in the
last four rows. It evens out ranks and not load, knows nothing of a node's speed, and fires on noise.

**We chose gain against cost.** It passed the highest rate on both machines with about a twentieth of the rank rule's
moves. On the Zen 3 the lead is within the noise. The policies were not compared on 40 real machines with this build.

## What held `clustered` at a quarter of `auction`'s rate

We suspected the two hot stewards, a slow reaction and the dwell time. It was the one-core nodes.

| Zen 5, one run each | Passes | Fails |
|---|---|---|
| Half the nodes on one core, with a thread each for the generator and the node (49b84c5) | 2M | 3M |
| The same build, with two cores for all | 4M, 6M; 8.5M with a shift every 3 s | 8M, as the cleaner began |
| Half on one core, the generator's thread driving the node (ebc68c1, and a draft of 98d6867) | 6.5M | 5M (one shift, 2.69), 8M, 9.5M |

The generator had work for 6% of a core at 3M, but took about 35% of a shared one in waking and spinning. The
planner's first moves came 100 to 300 ms after a shift all along.

## The signal

Busy time first counted whole turns. A node fills its spare time with small frames, so it was 96% busy at any load,
and the planner learnt nothing from it. Without the socket calls, the same nodes show 11% at 1M, 22% at 4M and 33% at
6M, and a hot steward 46% beside the others' 30%. We did not try the length of a lap as a signal, because it does not
add up over shards.

## Not chasing the hosts

On 40 real machines the planner made 45 to 120 moves a second. The model made none until its hosts wandered, and then
49 a second on even load. It had learnt each node's speed over 3 s and acted on any excess of 10%.

| Design, in the model | Moves in 10 s of even load at 40 nodes: shared, uneven | Busiest over mean, uneven |
|---|---|---|
| Speed over 3 s, margin 10% (ed70b8f) | 55, 489 | 1.31 |
| Speed over 20 s, differences within twice the wander ignored | 0, 8 | 1.47 |
| Speed over 20 s, margin 12% plus 1.5 wanders | 4, 42 | 1.50 |
| Speed over 10 s, margin 4 wanders | 0, 137 | 1.47 |
| Speed over 30 s, margin 3 wanders (chosen) | 0, 2 | 1.54 |

The middle three were settings of one draft and were not committed. Ignoring small differences looked best, but the
lasting difference between one-core and two-core nodes (52% busy against 40%) is about that small. Stillness has a price: on uneven hosts the chosen design is no
better balanced than static placement until the load shifts.

## Forty unequal machines

Three sittings had 40 + 8 small VMs, 8M keys and `--gather-us 4000`; [figures-many-machines.md](../../measurements/figures-many-machines.md#hot-keys-at-40-nodes) has the
shape. The first two ran drafts with switches, on `clustered` at 4M with two or three shifts. One run each, and the hot stewards are drawn at
random, so single rows prove little. The third ran `b2c70de` on hosts that were 1.7 times slower, and is in the docs.

| Sitting, build | p99 | Updates failed | Moves a shift | Busiest over mean | Freeze: mean, median |
|---|---|---|---|---|---|
| 1: before (3e52c8c) | 430 | 0.55% | 551 | 2.3, 3.3, 2.6 | 100 |
| 1: no refilling | 220 | 0.12% | 356 | 3.2, 3.4, 2.1 | 126, 20 |
| 1: and truer loads, 512 moves a turn, hurried frames | 336 | 0.43% | 637 | 2.7, 2.7, 2.2 | 117, 25 |
| 1: that, with early recall and acting in one turn | 214 | 0.005% | 475 | 1.7, 3.5 | 86, 28 |
| 1: that, in two turns, by recent speeds, with a flush for each shard | 455 | 0.37% | 849 | 2.9, 1.6 | 41, 25 |
| 2: par, truer loads, early recall, hurried frames | 401 | 1.0% | 224 | 2.8, 1.8, 2.8 | 117, 14 |
| 2: that, with slots on a backed-up link | 46 | 3 updates | 217 | 1.8, 1.9, 2.6 | 53, 30 |
| 2: that, without hurried frames | 416 | 0.08% | 355 | 2.5, 1.7, 1.5 | 84, 15 |

### Churn

`20d305b` made 11,017 moves in loading 200M keys, and 690 in 30 s of `auction` on nodes that were 17% busy. The second run's timeline gave
it away: moves came in sevens, and seven is what the rule that fills new nodes gives in a turn. That rule looked at pressure only
while the mean node was over 15% busy. Under that, as in each pause of a bulk load, it gave slow nodes their shards back, and the
balancer then took them again. The model did the same: 260 moves in 12 s, where there are now none.

A relieved node is no longer filled, and nobody is relieved below 25% busy. Loading 8M keys and overwriting until the cleaner ran
now made 642 moves, against 4,204 for 20M keys on the larger machines. The load of 200M was not repeated. Loading alone still
makes 320 to 870 on these machines: in the two that we traced, one slow node began a single round that levelled all of them.

### A stall after a shift

With `20d305b`, one shift stalled most auctions for 2 s. The stall began 200 ms before the first move, so moves did not cause
it. The hot set had fallen on the slowest machine, whose packets fell to a sixth, and 4 s later it still had its hottest shards. We found four
reasons why a steward is not relieved. The records cannot say how much each added there.

1. **Its shards were pinned.** The filling rule had been at work 2 to 4 s before, and a shard stays for 10 s.
2. **A node that misses its peers stopped all balancing,** since it looked as if it were dying. The model reproduced that.
3. **A freeze took three laps,** and a swamped node's laps took up to 140 ms. Flushes took up to 900 ms.
4. **Its link may be full of values,** with its appends queued behind them. This is the least sure. One steward's load stuck at 480,000 a
   second while it was under two thirds busy, but others served 900,000, with slots in place of values or without. We did not measure their links.

All four have a remedy. In the second sitting, one shift of three had a p99 of 2 s without slots and none of six with them, but a one-core hot
steward still took 1.5 s to clear its backlog. Hurrying was then cut off after 10 ms, just where it was needed, and now backs off instead. In the
third sitting, three of four shifts failed up to 6,000 requests in their first 600 ms, and none had a p99 over 200 ms after that.

### Freezes

Ten nodes on one machine, `clustered` at 8.75M under the rank rule for its many moves: about 2,500 in the last 8 s of each run.
Mean and p99, in ms. Recall and flush overlap, and the commit includes the map's way back.

| | Recall | Flush | Commit | All | Over 10 ms |
|---|---|---|---|---|---|
| Before | 1.6, 8.1 | 0.2, 3.0 | 1.8, 2.6 | 3.3, 10.4 | 33 |
| Recall before the freeze | 0 | 0.3, 3.2 | 1.4, 2.3 | 1.7, 4.6 | 0 |
| And hurried frames (chosen) | 0 | 0.2, 1.1 | 1.5, 2.1 | 1.7, 2.7 | 0 |
| And a flush that ignores other shards' recalls | 0 | 0.2, 1.9 | 2.0, 7.3 | 2.2, 7.3 | 0 |

At 11M the same four had p99s of 4.5, 269, 8.8 and 3.5 ms; the last three runs were overloaded and the first was not. The fourth design showed no
clear gain and touches a rule, so it was dropped.

On 40 VMs, the median freeze of the first sitting had 2 ms of recall, 7 of flush and 10 of commit. An entry took the
coordinators 3 to 4 ms; the rest is queueing and the way to and from 40 nodes, which we did not separate. Turns of 512 moves
raised the commit's mean from 11 to 17 ms, so turns stay at 128. With a round trip of 1 to 2 ms and these tunnels, 10 ms is out of reach.

### Balance

The measure has a floor above the aim. This is the busiest node over the mean in any half second of `steady`, with no hot key:

| | Least | Median | Most | `clustered`, 500 ms after a shift |
|---|---|---|---|---|
| 10 nodes on one machine, 6.25M | 1.05 | 1.15 | 1.34 | 1.05 to 1.42 |
| 40 nodes sharing 32 cores, 2M | 1.15 | 1.29 | 1.50 | 1.25 to 1.52; before these changes 1.22 to 1.34 |
| 40 VMs, 4M | 1.36 | 1.73 | 2.09 | 1.36 to 1.67 |

On the VMs, three nodes that had ten shards or fewer were still at 1.19 times the mean: their own callers' work cannot move. The hottest
key adds a floor of 1.3 in the model, but shared reads hide it on real nodes. So the attempts were judged on the model's `clustered, shared
reads` at 40 nodes, as the median and worst of 20 shifts:

| Attempt | Quiet hosts | Shared | Uneven | Moves a shift, shared |
|---|---|---|---|---|
| Before | 1.08 (1.89) | 1.16 (1.43) | 1.47 (1.77) | 188 |
| A moved shard keeps its load until its new steward has reported | 1.04 (1.09) | 1.16 (1.21) | 1.49 (1.76) | 163 |
| And a jump in load is not smoothed | 1.04 (1.13) | 1.14 (1.18) | 1.46 (1.68) | 160 |
| Those two, with 512 moves a turn | 1.04 (1.15) | 1.14 (1.24) | 1.39 (1.56) | 168 |
| Those two, levelling by the last second's speeds | 1.08 (1.22) | 1.10 (1.79) | 1.64 (4.07) | 293 |
| Those two, acting in one turn on a great excess (chosen) | 1.04 (1.23) | 1.15 (1.28) | 1.47 (1.64) | 194 |
| That, levelling only to the hosts' wander | 1.04 (1.23) | 1.13 (1.19) | 1.42 (1.75) | 181 |

The first two mend a real fault: a taker looked idle for a turn, got more, and then could not pass it on. Acting in one turn
gains no balance, but spares a swamped node 100 ms of backlog. Recent speeds chase noise, on the VMs too. The last row was
committed and taken back (36b55a2). Ten real nodes on a noisy day gave 1.20 to 1.50 with it in six shifts, and 3e52c8c, run alternately, 1.13 to 1.25.
All four of those runs failed, the older build's with a p99 of 2 s against 41 and 186 ms. **None of the attempts gave a gain in balance that real nodes could show.**

### Why static placement sometimes passes

Ten nodes with static placement at 6.25M, and a shift every 2 s (at 8.75M the whole run was overloaded):

| One-core nodes among the two hot stewards | Shifts | p99 under 2 ms | Over 30 ms |
|---|---|---|---|
| None | 5 | 4 | 0 |
| One | 9 | 5 | 4 |
| Both | 3 | 2 | 1 |

So the guess is half right. Only shifts with a one-core steward overloaded, but seven of twelve such shifts passed. A hot steward is 50 to 60% busy
here, right where latency climbs, and its core's speed at that moment seems to decide. A run of 6 s has one shift, so it passes or fails by chance.

## What is still missed

**A balance of 1.15 is met only just, and not at 40 nodes.** It held in both Zen 5 runs at 80% of the passing rate and
in all three at 3M on the Zen 3, but other rates gave up to 1.30. Half a second of a node's busy time is noisy: `auction`
shows 1.12 with no hot steward. The attempts, at 10 nodes on the model's shared hosts, median and worst:

| Attempt | `clustered` | Moves after the first second |
|---|---|---|
| Speed over 3 s | 1.08 (1.16) | 22 |
| Levelling only the nodes over half the margin | 1.11 (1.19) | 0 |
| Levelling all nodes to 1.03 (chosen) | 1.09 (1.21) | 0 |

At 40 nodes the model's hottest key alone puts a floor of 1.30 under equal nodes, and real nodes sharing 32 cores gave
1.15 to 1.33. The later attempts and the floor of the measure are [above](#balance).

**1.5 times static placement's rate** was reached on the Zen 5 (7.5M against 5M) and missed on the Zen 3 (3M against
2.5M). At 10 nodes a hot steward does only 1.3 to 1.5 times the mean's work, since most of a node's work is for its own
callers, so no planner can gain much more. On the Zen 3 even `steady` has a p99 of 2 ms with its nodes under 40% busy.

**Freezes pass 10 ms more often than once in 100:** 27 of 650 on the Zen 5, none of 257 at 3M on the Zen 3, and most of
them near saturation. The long ones come in batches, since a turn's moves freeze together. With the remedies [above](#freezes),
`b2c70de` still had 251 of 722 over 10 ms in two runs at 6.25M and 7.5M, both of which failed while single cores ran slow for seconds.
A write that is refused after a long freeze may also wait up to 15 ms to be sent again, which the freeze does not count.

**Later runs** ([figures-one-machine](../../measurements/figures-one-machine.md)), with 20M keys and the cleaner at work, had no freeze over 10 ms in 575 moves at rates that
passed. The lead over static placement was 1.75 times in one series and nothing in another, since static passed 7.5M after
failing 6.25M. [Above](#why-static-placement-sometimes-passes) is why. On 40 real machines the
balance, the freezes and the share of copies all miss their aims, and even `steady` makes moves.

## Dividing memory

On `tight-memory`, owned shards took only 66 to 70% of the lookups, against the model's 81%. The planner was choosing well. But a node kept a fixed quarter of its memory from the index,
so only 190 shards fitted, and 205 are hot. The values for which it kept that quarter answered under 4% of the lookups.

| The index's share | Shards owned | Lookups on them |
|---|---|---|
| Three quarters (up to 95dcf04) | 190 | 70% before a shift, 66% after |
| Seven eighths always | Not run alone. On a node this small it leaves less than the copies' empty table takes, so `auction` would have no copies. | |
| Seven eighths, or three quarters while values answer a tenth of the lookups (chosen) | 220 | 72% before, 74% after |
| The same, on `auction` with as little memory | 190 | 33%, and copies answer 60% of the hot features |

The signal is hits and not bytes, because lukewarm keys fill any cache. It is the whole cluster's, since a node's copies come from every other node's cache.

That still left `tight-memory` at the edge: a run of 6f25d7f had 68% after its shift. There was room for all 205 hot shards, but each node chose only among its own, so one with 30 hot shards
pooled eight while its neighbour owned cold ones. The model had hidden this, because its hot fifth was a range of ids and so fell evenly. With a shuffled fifth it gave 75 to 79%.

Such a shard now moves, still pooled, to a node where it would displace a cold one. That needs no protocol for exchanging two shards, since the taker's usual rule does the rest.

| 2 s after each of three shifts, at 2M, run in turn | Lookups on owned shards | Time to reach 70% | Moves a shift | p99 |
|---|---|---|---|---|
| Each node chooses among its own (6f25d7f) | 73, 72, 74%; 72, 71, 71% | 0.9 to 1.2 s | 0 | 0.95, 0.78 |
| With trades (chosen) | 80% in all six, which is the most that fits | 1.0 to 1.5 s | 17 to 38 | 0.83, 0.95 |

Trades reach 70% a little later and do not lower the p99 at this rate. We kept them because a quarter to a third fewer lookups then read a table in the pool.

## What went wrong

- **A rise in everyone's load looked like an imbalance.** The newest reports were compared with a
  smoothed mean, and even load made 4 moves at its start. They are now scaled to the same mean.
- **Unequal nodes made about 15 more moves, 10 to 40 s after settling.** The first guess was a remainder
  just under the trigger, and a finishing pass 4 s after each episode changed nothing. The cause was the
  rule that fills new nodes: it saw slow nodes with few shards and gave some back. It now starts only well
  under the mean pressure.
- **Owned shards were pooled when traffic began.** Every node reports on a pooled shard but only the
  steward on an owned one, so pooled shards warm up first. A swap now needs three turns in a row.
- **Balancing while ownership followed a shift** left owned shards with 76% of the lookups instead of 81%.
  The balancer now waits for those turns.
- **On `tight-memory` two nodes gave away their cold shards and got them back,** 112 moves in a second. No node had room
  for a hot table, so only pooled shards with next to no load could move. The model reproduced it, and such shards now stay.
- **Two very hot shards stayed on one node,** at 2.2 times the mean in the model, because the taker would have ended up
  above the giver. That is now allowed when the gain is clear, and the taker sheds its small shards next.

## Spreading tables

A memory server that restarted after repair had ended got no table: 1,024, 1,024 and 0 on three servers.
The leader now gives shards drafts on the emptier server, and stewards rebuild them as they would for
repair, so the nodes needed no new code.

The model cluster settled at once, but a real one did not: the counts stopped at 728, 717 and 603 while
25 reshapes a second went on for ever. Nine dense tables overflowed when rebuilt at the same size, and
the steward gave up the draft before it had noted that the table must grow. Repair hid that bug, because
a steward that asks for its own draft picks a larger one for a dense table. The model holds no slots, so
the test for it runs real processes.

## On a busy host

On 975df60, with many cores at 60 to 75% of their speed, static placement passed 4M over two shifts and the planner failed it by one shift's p99 of 2.4 ms. At 5M both failed, the
planner with a p99 of 2.4 ms and static placement with 110. So 1.5 times was not shown ([speed](../lookups/speed.md)). On f067bfe, on a worse host, the planner passed 1.56M and
static placement failed 1M, but the planner failed 1.25M too, so that is one lucky run.

On a quiet host 6f25d7f gave 1.17 times (8.75M against 7.5M). The planner was then at the rate of `auction` and `storm`, which have no hot steward, so no placement could have done better.
On an overloaded one 0aa655a gave 1.6 times (3.3M against 2.06M), and in the next series neither passed. So the planner's lead is mostly a matter of how slow the hot stewards' cores are.

[Heavy shards](heavy-shards.md) has the tables of 300 MB.
