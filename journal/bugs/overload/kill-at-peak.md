# A kill at the peak rate got many updates refused

Date: 2027-01-09

**The three changes below are not in the product.** They are 1c80ffdc, f7abb306 and af5e64c6. Their cure is not proved, the cost of the lead is not measured at the highest rate, and the built-in fault scenarios have not run on them.

## The problem

With a node and a memory server killed at full shape and 4M, most runs lost little. But in some, [14% of the auctions](../../measurements/figures-release-4-last.md#old-and-new-kills-in-turn) were late or failed
in the first 2 s, and [up to 303,000 updates](../../design/space/repair-needs-room.md#a-kill-late-in-a-round) failed.

e84d0e7b counts each reason for a refusal, traces every node for each 100 ms, and has a switch for each change below. All runs here are of release builds on 32 cores.

```sh
X_HOLD=1 X_LEAD=2 X_GROW=16 python3 tools/bench/kill_trial.py target/release/hotshard --nodes 40 --memory-servers 12 --cores 32 \
    --even-memory --keys 20M --rate 4M --duration 8 --warm-up 2 --ageing 5 --tight-deadline --kill-at 5
```

## Why updates failed

In 29 runs no answer was wrong, and no update had an unknown outcome. Origins refused nearly all the failed ones themselves, with `TRYAGAIN`, and no steward shed one. These are the old code's five worst runs, by the trace's 2 s.

| Late or failed auctions | Refused with the batches that were shed | The pool had been `Tight` for 250 ms | Waited 100 ms in an "overload" | Other | The virtual CPUs waited, s |
|---|---|---|---|---|---|
| 115,703 | 53,243 | 36,985 | 132,771 | 1,626 | 66 |
| 74,314 | 5,774 | 138,946 | 84,533 | 3,496 | 126 |
| 87,486 | 33,022 | 0 | 0 | 0 | 0.6 |
| 60,972 | 14,622 | 0 | 0 | 0 | 172 |
| 23,259 | 5,800 | 0 | 0 | 0 | 145 |

## Three causes

**The planner took the backlog for a hot set.** A fifth of the writes wait for about 0.4 s, and are then served in a burst. In one run the planner answered with 114 moves in 0.5 s, of which 43 came off four nodes in the first turn.
About 30 stewards then had tables to load and walk, and the open segments rose to between 170 and 200 where other runs had about 150. The three worst runs all had such a burst of reshapes. Their nodes' turns grew from 2 ms to 17 or more, so origins shed batches.
With 1c80ffdc the planner takes no turn for 1 s after a server goes down or a steward is recovered, unless a steward must give all its shards away.

**The cleaner's lead covered a lost server or a dead steward, but not both.** Rounds ended with a headroom of about 50 segments, and the kill takes about 70 before the heirs have done their part.
Puts then stopped for up to 0.5 s, and cleaning raced. With f7abb306 the lead has 2 s of writes on top of the reserve, up to twice the reserve. Rounds end with about 95.

**A shedding window grew back too slowly.** It gained a sixteenth in each third of the deadline, which at 40 ms is 0.7 s from its least to what a node needs. In the third run above, 32,052 of 43,207 batches were shed while the queues were short.
After 250 ms of that, writes were refused too. With af5e64c6 a step adds a sixteenth of the *target* to the queues, and at most doubles the window. That changes nothing near the target, or for deadlines of up to 3 ms.

## Runs

Within a sitting the variants ran in turn. The figures are of the first 2 s, which have about 390,000 auctions.

| Sitting | Changes | Late or failed auctions | Failed updates | Least headroom | The virtual CPUs waited, s |
|---|---|---|---|---|---|
| 2 | None | 12,389, 2,758, 87,486 | 1,179, 0, 33,022 | 22, 12, 0 | 2.2, 1.6, 0.6 |
| 2 | Lead | 2,026, 20, 1,408, 439 | None | 49, 61, 25, 51 | 60, 2.1, 0.4, 1.1 |
| 2 | Lead and window | 11,839, 12,342, 2,746, 33,102 | 0, 247, 0, 1,923 | 60, 22, 44, 32 | 52, 9.9, 0.4, 1.6 |
| 3 | None | 0, 430, 1,532, 4,863 | 0, 0, 0, 601 | 33, 12, 7, 6 | 3.2, 1.8, 0.7, 0.2 |
| 3 | Planner | 18, 66 | None | 33, 21 | 1.3, 0.4 |
| 3 | All three | 22, 90, 875, 0, 0, 0 | None | 62, 66, 115, 82, 61, 64 | 7.8, 2.8, 1.0, 0.7, 0.8, 0.3 |

The third sitting was the kindest to the old code, so six clean runs do not prove a cure. Two of the six had not yet needed to clean when the kill came.

The window's row looks worse than the lead's. Two of its runs had a burst of reshapes, against one, and the bursts began before any shedding. **So these totals do not show its gain.**
The trace does: after the last step down, windows were gone within 0.1 to 0.3 s, against 0.5 to 0.6 s in the old code's runs that refused writes.

In the unit test of twice the capacity, with a deadline of 40 ms, both rules had 19,130 batches on time. No real excess was run.

The lead costs cleaning. In the model of this pool at 60% live and 160 MB/s, 0.93 records are moved for each put, against 0.82. We did not measure that at the highest passing rate.
The runs had no bound of twice the reserve, which this rate does not reach. Without the bound, a model of heavy writes kept far more free.

## What is left with them

- The p99 of the first 2 s is 15 to 22 ms, against a limit of 10. Cleaning then moves about a million records a second, which is five times its usual rate.
- Lookups that are referred to the dead steward wait for its recovery.
- The planner can still move shards in the 0.3 s before the server is marked down. It moved 22 in one run.
- If the pool does stay `Tight` for long, the line that this leaves passes for an overload. The puts that waited are then refused just as room comes. That has [since been fixed](../space/shortage-taken-for-overload.md).

## The test (2027-01-10)

The scenario `heavy-kill-while-cleaning` kills an owner and a memory server four times, under about 11,000 puts of 8 KB a second. It runs outside CI, and takes about 50 s.
On four cores, no request was refused in its 2 s before the first kill. In the 2 s after the worst kill, 515, 950, 1,397 and 137 were, in four runs. With one kill it showed in only 3 runs of 10.
It judges the refusals alone, since auctions are late at that load even before the kill. We did not trace which of the causes above it meets.

With 16 or 32 clients that hardly pause, nothing was refused in six runs. They all wait for the dead steward, so the load stops just when it matters.

## Wrong guesses

- **That late callers' short deadlines start the shedding.** In the third run above, one window began with short queues and 35 with long ones, mostly at a steward.
- **That room explains it all.** Runs with the longer lead never turned `Tight`, and two still failed updates. Their count of reshapes led to the planner.
