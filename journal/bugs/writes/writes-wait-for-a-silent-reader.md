# Writes waited 20 ms for a silent reader when a table grew

Date: 2027-01-09

## The problem

`sharer` failed in 2 to 4 of 12 runs [even on a calm host](../../measurements/checking-the-waking-runner.md), with one write of 26 to 32 ms where the usual longest is 9.
We had seen such writes for a day, and [had looked for a fixed time after the fault](../../measurements/margins-of-the-scenarios.md#does-a-write-wait-for-a-cut-off-sharer). There was none, so we blamed the host.

## The cause

The time was fixed from the start of the *run*. In three of nine runs, all writes stood still for 26 to 35 ms at between 8.44 and 8.66 s, while lookups went on. The third fault begins at 8.4 s.
The scenario's steady inserts make its one table grow. A shard with new tables takes no write until [the floor](../../../docs/internals/floor.md) has passed them, and a silent member confirms nothing. The others gave it 20 ms before they raised the words.

We inferred this from the times and the code, and did not log the growth. The count of long freezes misled us at first: it was zero, because this wait comes after the freeze.

## The options

| Option | Verdict |
|---|---|
| No grace if a member is known to be silent | Not built. That is known only 20 to 120 ms after it stops, and the rule would also apply in overloads, which we had no time to measure. |
| A short grace everywhere | Not built. All members of a large cluster would then swap words on all servers at each move. |
| **0.5 ms for each member, and at most 20** | Chosen. Clusters of 40 or more are as they were. |

## Runs

These are dev builds on eight cores each of a busy host, three runs at a time. The two rows did not run in turn.

| | Runs | With such a stall | Longest hot write without the host's pauses |
|---|---|---|---|
| Before | 9 | 3 | 7.2 to 23.7 ms |
| After | 12 | 0 | 8.0 to 11.9 ms |

In turn and four at a time, the host was busier, and the comparison showed nothing. `sharer` and `cut-off-sharer` were late in none of 12 runs before, and **in one of 16 after**, with 23.9 ms. We did not trace that one.

## What is left

A large cluster still waits 20 ms. `a_large_cluster_does_not_wait_long_for_a_paused_reader` is expected to fail for that. The first option would shorten it.
