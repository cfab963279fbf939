# Keeping pipelined reads of one key in order

> Partly replaced by [redis-versions](redis-versions.md). Versions now spare the port a second lookup.

Date: 2027-01-06

## The problem

The port ran a connection's reads side by side, and made a command wait only where one of two was a write.
So two `GET`s of one counter could run in either order, and the later reply could be the older value. It
took a move or a failover to show it: four runs of 20 s that killed a node every 2 s had 4 to 28 such
pairs each, in about 1.4 million reads.

## The options

Only the last was built. The others were ruled out on paper.

- **A read waits for the last read of its key.** With a third of the traffic on hot keys, every batch
  shares a key with the one before, so a connection would get 128 lookups for each round trip.
- **The same, but all that wait share the next lookup.** That keeps the rate. But a batch ends only with
  its slowest key, so one stalled shard would use up the deadline of the hot keys in later auctions.
- **Compare versions.** An absent key has none, and answers do not carry them to the caller.
- **Run them side by side, and check afterwards.** If two overlapping reads agree, their order does not
  matter. If they differ, the later is made again, in one *round* with all the repeated reads that have
  ended behind it. A write to the key waits until those reads are settled, or a round could see it.

The code is `crates/redis/src/schedule/reads.rs`. The same four runs then had no read that went backwards.

## What it costs

One connection kept its window full against `hotshard up`, in the dev profile, on a 32-core VM with a load
average of about 20 from other work. These are thousands of commands a second in three runs each, and they
include the cost of [the budget for bytes](redis-bytes.md), which came in the same change.

| Commands | Before | After |
|---|---|---|
| `GET` of 100,000 keys | 817, 1,537, 1,688 | 788, 1,271, 1,011 |
| `GET` of one key | 2,090, 1,290, 1,674 | 1,440, 1,497, 1,326 |
| `GET` of one counter that another client increments | 6,905, 7,812, 4,284 | 2,649, 3,298, 3,224 |
| A third of them on 3,000 such counters | 950, 1,354, 1,449 | 504, 1,016, 683 |
| A tenth increments, the rest as above | 585, 903, 838 | 666, 594, 785 |

Where repeated keys change all the time, a window takes two round trips in place of one. A second set of
runs, at a load average of 48, gave 404, 562, 644 against 348, 598, 602 for the first row, and 484, 1,029,
1,150 against 420, 563, 523 for the fourth.

The first version found repeats with a hash map, whose inserts and removals took 11% of the thread. Reads
leave in order, so `latest.rs` now keeps chains from which nothing is removed. That was hoped to remove the
cost, but adding a batch still took a tenth of the thread with one bucket for each read. It now has four,
which was not profiled on its own.

One loss remains. If an `HS.MGET` has used all its time on a stalled shard, a repeated key of it that has
just changed cannot be read again, unless the node has a copy. That key is reported as late.

## Writes with ids

Pipelined spends of one budget used to be summed into one write. With ids they cannot be, since the store
must see each. They go as the steps of one atomic list instead: 351, 397 and 301 thousand a second, against
481, 501 and 577 summed. Any short writes now merge that way. Before that, 20,000 pipelined transactions on
one key took 7.3 s and 11 of them ran out of time. They now take 0.12 to 0.14 s.
