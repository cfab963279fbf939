# Doing without a part that is slow but not dead

> Partly replaced by [one-judge](one-judge.md). A part is held against the spread of its peers, and borne until its harm has cost as much as the step.

Date: 2027-01-08

**The problem.** Every detector asked only whether a part was silent. One that answered steadily but late looked well, and cost more than its death would have, for as long as it lasted.
These runs of 0.3.0 showed it, each with a healthy `status`.

| Fault | Before | After |
|---|---|---|
| One of six servers is 20 ms late | 4.1 to 5.1% of the keys missed 10 ms | 0.0 to 0.1% |
| One of four servers is 400 ms late | 4 to 25 `UNKNOWN`, 12 to 23% `TRYAGAIN`, stalls of 1.6 to 3.2 s | No error, and a stall of 0.13 s |
| The oldest node is 120 ms away, and another dies | A stall of 3.0 to 3.2 s | 0.55 s |
| A follower's syncs take 200 ms, and the leader, a node and a server die | A stall of 3.2 to 3.5 s, and 6 to 18 `UNKNOWN` | 1.81 s, and no `UNKNOWN` |

The runs after the change had three cores of a host with a load of over 100. [The rules](../../../docs/internals/coordinators.md#late-parts) are in the manual. This entry says why they are so.

## The choices

| Question | Chosen | Why not the others |
|---|---|---|
| Against what is a part judged? | Its peers, by a ratio and a slack | A fixed limit condemns a whole cluster that is far apart. The time over a link's own least round trip, which the queue's estimate uses, is zero for a steady delay. |
| Which statistic? | The middle one of three rounds' means | A running mean takes one pause for lateness. A round's least time misses a process that runs for a fifth of the time. |
| Who judges? | Each node for what is free to undo, and every coordinator for the rest | One node cannot tell a slow server from its own slow link. A verdict with a long term in the nodes would keep them from a server whose queue had drained. |
| What becomes of a late server? | It is marked down | A third state would need its own rules for stale tables, repair and return, which down already has. Sparing it only reads and appends leaves its tables on every write's path. |
| And of a late node? | It is drained, and stays a member | An eviction costs a recovery, and gives its own clients `UNKNOWN`. |
| How is a node timed? | By its round trips to the servers | Peers confirm frames up to 20 ms late by design, and an emptied node gets no lookups, so it could never show that it is well again. |

A server that is set aside is a warning and no problem once repair has ended, since every replica is then in place. None is set aside before the cluster has formed, which waits for all servers.

## Wrong guesses

- **A server that carries more than the usual traffic is merely loaded.** As a yes or no, that failed the simulator's overload of large values: when all links are full, a healthy server is under the median half of the time.
  Blame now falls with the square of the share that it still carries. With that, none of 196 runs on narrow or overloaded links marked a server down, and they had as many refusals as with the measure off (68,433 and 68,488).
- **A plain mean of a round's answers will do.** A node that was 40 ms late for every other 100 ms read as 2 to 14 ms, and was never condemned. It has one proof in flight at a time, so it gets far more answers while it is prompt. Answers now weigh by time.
- **A node's longest turn explains that much delay.** An idle node sleeps for 10 ms between turns, which excused every delay below that. Only busy time counts now.
- **A new connection starts with a clean slate.** A server that was 400 ms late for every other second was marked down for silence, which dropped its links, and came up again unmeasured, three times in 6 s.
  The abandoned frame now counts as an answer. That alone changed nothing, because the padded first frames of the new links passed for traffic and excused it.
- **Waiting for the second late answer is soon enough.** At 505 ms that took over a second, where a dead server takes 0.3 s. A question that is still open now counts as far as it has waited, if the round before was late too.

## The slow disk

With the leader dead, the majority is the slow disk and one other, so each commit waits for it. The failover needs seven syncs, and took about fourteen.

| Cause | Change |
|---|---|
| Raft stores a vote again when its candidate has won. | That binds nobody, so it rides on the next sync. |
| Nodes repeat their proposals every 50 ms. The disk had always begun on such an entry when the next link of the chain came, a few milliseconds after a commit. | One entry goes at a time, an eighth of a sync after the last commit. |
| A candidate with a prompt disk timed its next campaign by its own disk, while the voter was still storing the vote. | It waits for two syncs of the slowest disk that a majority needs. The slow one campaigns 200 ms later. |

These were made together, and were not timed one by one.

Acknowledging entries before the sync would take the disk off the path, since restarts already assume that a folder may be old. It was rejected: a committed entry would be on one disk only, and a power cut that also costs that disk would lose the map.
Two more syncs could go, by deciding a tail in place and by joining the two steps of an eviction. Both change what safety rests on, so they were left.

## What is left

- The simulator excuses a refusal in the first 2 s of slowness, as it does after a crash. Without that, 8 of 850 seeds failed in an early build: five in the first second of a sudden delay of 75 to 505 ms, and three with a server of 370 ms or more that could not be spared.
  Its random plans therefore slow a server of a pool under four by 100 ms at most.
- A whole rack that is far from the nodes has one of its servers set aside, and the others are only spared reads and appends.

## Nodes that were only short of CPU

Ten saturated nodes moved hundreds of shards in a few seconds. The planner was the first suspect, since stewards no longer see most lookups. A log of the rule behind each move cleared it:
on three cores, all 429 moves emptied nodes that had been found late. A node's own turns are meant to excuse its round trips, and that failed in two ways.

- The turns were the median of a second, and the round trips that of 150 ms. So a node could be condemned as an overload began. Both now look back three rounds, which alone left 246 moves.
- One turn was taken to explain one round trip. But a frame leaves at the end of a turn, and its answer can miss the start of the next: turns of 54 ms gave round trips of 90 ms. Two turns now count.

The price is that a busy node's slow link goes unnoticed up to twice the delay. The planner did have one fault. It took the lookups that no steward saw for none, so live traffic passed for a bulk load, in which no slow node is emptied.
