# A write is final when it ends

> Partly replaced by [one-running-clock](../clocks/one-running-clock.md). That has the present stamps and leases.

Date: 2027-01-06

## The problem

A write that ended `UNKNOWN` could apply at any later time. Sessions keep a frame until it is confirmed, and the steward counted a
write's time from when the frame *arrived*. With one link cut for 3 s, a client that followed the docs spent 100 of 1,000, got
`UNKNOWN`, read 1,000, spent again, and ended with 800. Once the checker demanded that an unknown write take effect before its end or
never, 02224e8 failed 80 of 1,000 simulator seeds.

There are four ways for a write to show up late, and each needs its own answer:

1. It is still on its way to the steward.
2. It is logged, but not committed or not visible, and the steward answers a read with the old value.
3. The same, but a cached copy answers.
4. The same, but the shard is pooled and the reader never talks to the steward. The steward may be dead, with the write in a log that
   recovery has yet to replay.

## Options

| Option | Why not, or why |
|---|---|
| The origin cancels the write, and says `UNKNOWN` only when that is confirmed | A cut link makes the wait unbounded, and requests end within 2 s. |
| Each later read carries the ids of the origin's unknown writes | It covers only reads through the same node. |
| A deadline on the wall clock | Safety would rest on synchronised clocks, which nothing else in the store does. |
| **A limit on the steward's own clock** | Every frame already had a field for the sender's clock. From a reading of it and the bound on drift, the origin knows the least that the steward's clock will show at the deadline. |

For cases 2 to 4 we first thought of recalling copies before logging, and of a separate promise to direct readers that was capped by
each write's deadline. Both turned out to be the pair lease that exists already. So there is one rule: the limit comes one pair lease
before the deadline. Past it the steward does not log the write. If it has logged it and it is still hidden, the steward refuses reads
of the key and gives no pair lease. A direct read needs a pair lease from the shard's steward. So by the deadline nobody can read the
old value until the write is settled one way or the other.

None of this was timed by itself. It adds one comparison to a lookup at the steward and a few to a write.

## What it costs

- A write needs more than a pair lease of time, so each gets at least 500 ms whatever its caller asks for. With a 10 ms deadline the
  alternative was a write that always fails on a pooled shard.
- Direct reads of a dead steward's pooled shards stop after 100 ms until its recovery is done. They used to go on.
- A pooled shard's new steward waits for the barrier, and not only for the old steward's word, since a reader with an old map relies on
  the old steward's pair lease.
- An origin that is evicted, or whose thread panics, used to say `UNKNOWN` at once. It now waits for each write's deadline.

## A trap

A blind put reads only the head of the old record and leaves an empty placeholder for its value. Refusing a late write at the moment of
applying it would have let the increment behind it run on that placeholder. Late writes therefore leave the queue before a step begins.

## Drift

Leases allowed 5%, and chrony slews by up to 8.3% by default. `CLOCK_MONOTONIC_RAW` is not slewed, but it stops during a suspend. The kernel
lets no daemon change a clock's rate by more than about 10%, and 0.9 / 1.1 is over 4 / 5, so a holder now uses four fifths of any lease.
