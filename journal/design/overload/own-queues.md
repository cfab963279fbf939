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
