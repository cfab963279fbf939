# What the slowest auctions wait for

Date: 2027-01-08

## The problem

Full shape passed 5M and 6M only at times, and the pool slice missed 2 ms at 2M. Like [single trials](tuning-the-rounds.md) differ by a third, so they could not show a gain of a tenth.
**Nothing from this entry went into the product at first.** The one design that gained made a simulator test fail. It was [taken in later](when-reads-leave.md).

## Where the time goes

Each row is 2 s of one run on a 32-vCPU Zen 3, at the nodes that steward. Times are in ms, from buckets a fifth wide. Pairs are the p50 and p99.

| Run | Period | Wait for a round | A frame's round trip | % of batches with 3, 4 or more rounds | % that wait after their reads | A server's share of a core |
|---|---|---|---|---|---|---|
| Slice, 1M | 0.56 | 0.28, 0.66 | 0.39, 0.94 | 22, 3.0 | 1 | 97% |
| Slice, 2M | 0.79 | 0.39, 1.12 | 0.56, 1.33 | 20, 2.8 | 2 | 97% |
| Full shape, 6M | 1.58 | 0.56, 1.88 | 0.79, 2.66 | 27, 3.8 | 11 | 45%, two to a core |
| Quarter scale, 5M | 0.23 | 0.12, 0.28 | 0.23, 0.39 | 29, 2.5 | 3 | 86% |

So the slowest 1% take four rounds or more. Watermarks are not the cause in the slice: ignoring them, which is unsafe, left its p99 at 4.0.

**Frames fill the slice's servers.** At 1M each takes 78,000 a second, at 12.4 µs each. By arithmetic, at 4.17M the verbs leave time for one frame from each bidder in 0.75 ms, with none for writes. Two such periods and a round trip already take 2 ms.

## The method

Commit 1005587b has each design behind a letter, and `trial.py`. In one long run it draws every setting afresh about every 0.7 s, and measures the last 0.35 s. Each setting's effect is then fitted, beside the host's drift. Load moved no shard.
A slice's p99 strays from the fit by 5 to 20%, so an effect under about 5% shows nothing. In the first sitting the host withheld 589 s of CPU time, and at full shape 306,810 auctions and 5M updates failed. In the second it withheld 182 s, and none failed. No answer was wrong.

## What was tried

A cell has the change of the p99 in percent, for each sitting that tried it.

| Change | Full shape, 6M | Slice, 1.5M and 1M | Quarter scale, 5.5M and 5M |
|---|---|---|---|
| The reader's frames leave before the steward works | -7, +1 | -5 | -13, -10 |
| That, and the steward's verbs wait for the next round | -10, -6 | -9, -4 | -18, +1 |
| A round waits for the last one's answers | -3, -1 | -2, -1 | 0, 0 |
| One round in 48 or 64 may be strained | +2 | -7, -11 | -1 |
| A job begins a round after half a period | -4, +1 | -4 | 0 |
| The node's own thread stands by for 20 ms | -2 | | +2 |
| A patience of 14 ms, which adds 12% to the updates' p99 | -7 | | |
| Time slices of 4 ms for the bidders' threads | -8, -5 | | |
| Time slices of 2 ms | -7 | | |
| The benchmark gives the coordinators a core, and each 8 bidders 5 | -12, -12 | | |
| It gives the servers and coordinators 8 cores, and each 5 bidders 3 | +28 | | |

Waiting for answers removed up to nine in ten third rounds and gained nothing, against our guess. We also blamed the one pair of cores that has four bidders, but evening that out alone gained nothing.

## Why the first two rows were not kept

Commit 69acc783 has them. With it, a prompt reader was shut out during a move 3 times in 300 simulated runs, and never without it. No answer was wrong, but `prompt_readers_are_never_shut_out` fails. The cause was not traced.
Whole runs of 10 bidders at 1.8M, on 8 cores of a busy host, did not bear the gain out either. Their p99s were 28.7, 42.2 and 13.1, against 35.1, 13.3 and 12.7 for an earlier commit in turn.

## Moves

The failed requests of [the release's run at 5M](../../measurements/figures-release-4.md) did not recur in five runs of 40 s at 5M to 7M. All moves came from the balancer, with 0 to 15 after a shift.
The updates' worst p99 over 0.1 s was about 50 ms in most seconds with such moves, against about 35 in others. In single runs with and without moves, the auctions' p99 was 10.2 and 8.9 at 6M, and 18.3 and 19.8 at 7M.
