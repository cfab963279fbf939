# Load is what waits in a node's own line

Date: 2027-01-10

## The problem

[Shedding](shedding.md) took a round trip less the least one for a queue. With round trips of 1.8 ms, 12 at p99, and short pauses, half-idle nodes shed 4 to 6% of their lookups and refused 1 to 3% of their updates.

## The design

The queue that a node can be sure of is its own. So windows keep the pool's queues short, and the excess gathers in the reader's line.

- Each link to a memory server has a window under [the rule for credit](credit.md). Its target is an eighth of the batches' time, from 1 to 10 ms, plus twice the lateness of the node's own turns. It was what the link carried in 25 ms, and the reader filled two.
- A batch is refused as it comes, if the line's first has waited for a quarter of its time or for 250 ms. That rule is old.
- A line that has stood for 0.5 s, and has had to refuse some, keeps to 100 ms. It then goes by its length over its rate, since the first batch's age alone makes refusals come in waves.
- Only then are live writes refused, in the same proportion as batches. An update costs several lookups, so updates that all got in would take the lookups' time.

`origin/shedding.rs` went, with its window and nine constants, and so did the sessions' timing of lookups. Tables that load in the background keep to the same windows.

| Option | Verdict |
|---|---|
| Drop at the head of the line, as CoDel does | Writes do. For batches a refusal on arrival is quicker, and touches no memory that has gone cold. |
| A target of 5 to 20 ms | Not built. A thousand connections that each wait for an answer keep such a line, and would be refused for no gain. |
| Take the origin's own admission out too | Not done. It also bounds the referred lookups of large values, which the reader's line never sees. |

## Noise

On that network, three runs refused no update and shed no lookup. But 52 to 54% of the auctions missed their 20 ms, against 45 to 49% before, so the shedding was not what made them late. Other work used the idle time of two of the runs.

## Twice the capacity

These are single runs of `auction` in release builds, with 10 nodes, 3 servers and their generators on eight cores of a busy machine. A cell has the lookups and the updates completed, in thousands a second.

| Caller | Build | Offered 2M | 3M | 6M |
|---|---|---|---|---|
| The node has its own thread (`--caller arm`) | 0.5.0 | 1,634; 204 | 1,033; 161 | 1,873; 281 |
| | Now | 1,938; 230 | 2,214; 247 | 2,643; 247 |
| The generator drives the node (the default) | 0.5.0 | 2,180; 261 | 2,046; 287 | 1,423; 263 |
| | Now | 2,025; 244 | 2,510; 319 | **815**; 437 |

With its own thread, the node keeps its best rate. That run at 6M ended 102 writes as unknown, where 0.5.0 ended none.

**With a caller that drives the node, the aim of 90% is missed, and lookups fare worse than before.** The generator hands over 64 requests between two turns, so the queue is in the generator and the node sees none: it shed 3,000 lookups.
The generator itself dropped 786,000 requests. It drops an auction that is 0.9 s late but an update only at 1.8 s, so updates take the thread. 0.5.0 refused more of them, by the same rule that mistook jitter.

A node could count a thread that never sleeps as a standing queue, or a caller could say how late its requests already are. Neither was tried, and nothing was run at full shape.

## A driving caller gets half of its thread

A caller that has brought new requests with every call for 20 ms, and has never waited, is behind. Each turn of the node is then followed by as much time for the caller, up to 1 ms (`client/src/catching_up.rs`).
So the backlog moves into the node's line, where the rules above see it. That needs no second thread, and also holds for `drive` and on one core.

Two runs each in turn, in the shape above with 6M offered, for 4 s in test builds on a busy machine:

| | Lookups, in thousands a second | Updates | Updates that ended as unknown |
|---|---|---|---|
| Before | 1,750 and 1,560 | 345 and 372 | 24,255 and 836 |
| After | 3,210 and 3,160 | 366 and 308 | 0 and 0 |

The auctions that are answered still take about a second, since the generator's own backlog does not clear at this rate.
