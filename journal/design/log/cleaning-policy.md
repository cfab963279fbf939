# Cleaning policy: late, in large rounds, by least live bytes

Date: 2027-01-05

**The problem.** Each round makes every steward walk its whole index, and frees nothing until the last
shard is clean. Starting early wastes relocation on segments that would have died by themselves. Starting
late stops puts. The aim was 220 MB/s of overwrites on a 24 GB pool that is 60% full, with no put waiting.

**The figures are from a model**: `cargo run --release -p hotshard-control --example cleaning` drives the
real policy with 10 model nodes that walk in 200 ms and relocate 56 MB/s each, under uniform overwrites.

The lead is now 1 s and a round is a share of the pool: see [the pace](cleaning-pace.md). The figures
below are from the first policy.

## When to start

Cleaning starts when the space above the reserve would last for a lead time at the present rate of
allocation. Bytes moved for each byte put, at 60% full; no put waited in any of these runs:

| Lead time | 22 MB/s | 220 MB/s | 440 MB/s |
|---|---|---|---|
| 1 s | 0.56 | 0.61 | 0.70 |
| **1.5 s** | 0.56 | 0.67 | 0.83 |
| 2.5 s (the first guess) | 0.73 | 0.78 | 0.86 |
| 5 s | 0.75 | 1.64 | 0.86 |

A long lead feeds on itself: relocation is allocation too, and raises the mark further. 1 s is cheapest,
but these runs have no faults, and a node's death holds a round up for over half a second. So 1.5 s.

At 75% full and 220 MB/s, about a tenth of the puts wait: near the reserve a round may move little, so
rounds become short and the walk dominates. Letting a round use half of all free space changed nothing
(10.3% against 10.4%). A larger reserve on top of that gave 6.5%, but cost 0.84 instead of 0.77 at 60%.
Neither was kept.

## Knowing when the pool is full

`Full` refuses puts, so it needs a survey that began after puts stopped and shows too little to gain.
Surveys can promise too much: records that fill only 75% of a segment look 25% dead for ever. So while
puts are stopped, rounds that gain nothing lower the share of live bytes that counts as worth cleaning.

Surveys also count expired records as live. The first version therefore rewrote the oldest segments when
nothing looked worth cleaning (dbc0a0e, "Build the coordinator's logic"). Stewards turned out to delete
expired keys by a walk of their own, so 86ae454, "Keep shards off members with no budget, and match the
node's surveys", removed it.

## What went wrong

- **Repair stalled with room to spare.** It had to stay above the low mark, and its own allocations
  raised that mark. After a server of four went down, 10 of 56 segments were still short 11 s
  later. Repair now has a floor that does not depend on the rate, and a part of each round's budget.
- **An abandoned round's victims would have looked dead,** since stewards do not count victims in their
  surveys. They are now sealed anew, which voids that round's findings for them.
- **A shard with no tables was counted as clean.** Its steward may still have the index in memory, and a
  lost key was then reported as absent. Every shard must now say that it is clean (c67b98f).
