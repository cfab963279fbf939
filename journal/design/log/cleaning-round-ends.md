# The time that a round takes to end

Date: 2027-01-09

## The problem

In a small pool that is 35 ms away, [12 to 15% of updates failed](cleaning-late-stewards.md#what-is-left), though no thread was half busy.

```sh
hotshard bench auction --keys 1200k --rate 500k --delay-us 35000 --duration 15
```

We traced each round at the leader, and each steward every 50 ms. The trace and switches for the trials are in `91598410`.

The pool has 205 segments: 120 are live, 30 are the reserve and about 13 are open. Clients fill 4 a second. A round moves about 4.5 and frees 8, and should begin with a headroom of 14.
It began with 7 to 11, and nearly every round ended in `Tight`. That lasted about 0.3 s, and an origin refuses puts once its line is 250 ms long.

- **The pace left no time for the round's end.** It aimed for the last relocation to *begin* as the round's share of the headroom ran out. The victims were free about 0.4 s later: 110 ms for that relocation, 130 for the report, 110 for the barrier, and 75 for the next round to start.
  So each round used up what it gained, and the headroom never came back.
- **The window allowed twice what clients store.** Victims were 55 to 70% live, and with a third of each round idle they need three times or more.

## What was tried

These are dev builds on eight cores of a Xeon whose other cores were compiling. Each figure is one run's failed updates, of 900,000. No answer was wrong.

| Time left for the end, in relocations | Window, in times what clients store | Failed |
|---|---|---|
| None, as before | 2 | 280,637; 122,241 |
| 3, as headroom that clients will use | 2 to 6, by the pace | 45,335 |
| 6, the same way | 4 to 8 | 31,540 |
| 3, taken off the round's time | 2 to 6 | 17 |
| 3 | 3 to 6 | 0 |
| 4 | 2 to 3 | 16,406 |
| 4 | 2 to 4 | 0 |
| 4 | 2 to 6 | 17,042 |
| 5 | 3 to 8 | 0 |
| **5** | **2 to 6** | 0; and on the final code 0, 0, 0 |

The updates' p99 in the last row was 237 to 250 ms. Four relocations is about what the end was seen to take, and the fifth is slack.

The first form gained little, because the pace follows the headroom's average fall, and that average includes the idle time. Taking the time off corrects for both.

**Neither change has a clean figure by itself.** We ran the first form and the window alone on four cores, where 139,915 and 171,609 failed. But so did 195,020 with both, since four cores are too few for the generators.

In the simulator, with round trips of 16 ms, the old pace had no room in 605 and 768 maps and refused 47 and 51 writes. The new one had 61 and 33 such maps, and refused 1 and 2. That is now `cleaning_keeps_up_in_a_small_and_distant_pool`.

| Not built | Why |
|---|---|
| A longer head start | By arithmetic, 6 more segments make each put cost 2 relocations and not 1.5, so a round would gain only a fifth more. |
| Let puts use the reserve while victims await the barrier | A barrier waits for a dead node, and that is when a recovery needs the reserve. |

## What it costs

With short round trips the pace is a little less even. We ran `auction` with 3M keys at 700k for 12 s, and switched between the two paces in one binary. No request failed.

| | Old pace | New pace |
|---|---|---|
| Auctions' p99, ms | 7.4, 8.3, 7.0 | 7.6, 5.8, 7.0 |
| Updates' p99, ms | 16.6, 17.0, 15.2 | 16.9, 14.0, 16.0 |
| Relocations, in thousands | 751, 748, 764 | 763, 753, 813 |
| Those in a tenth of a second, 95th percentile | 8,690; 8,137; 8,603 | 9,207; 9,246; 9,305 |

Full shape was not timed with this change alone. The scenarios `full-pool`, `overload`, `away-while-cleaning` and `chaos` passed. `repair` was right, and had a p99 of 11 to 12 ms, which the host's pauses excused.

## What is left

- This pool is near the limit of rounds that follow each other: one gains 3 segments in 0.7 s, where clients need 2.8. Puts can still wait for a moment, and a higher rate would be refused again.
- From 16 to 83 auctions of 375,000 failed in the final runs, against 4,417 in the one old run for which we have the count. The next section has the cause.

## The auctions that failed

No steward was to blame. We logged each refusal in a run with 127 failed auctions. All ended at the origin, which gets the keys that the reader refers. It did not admit 102 of them, because its line was held back for congested links, though no queue was long.

A link's window is what came back in 25 ms. Round trips of 35 ms keep two windows in flight at any even rate, so the links counted as full. The reader waits only for long queues, so it went on and kept them so.

| Option | Verdict |
|---|---|
| A distant link is congested only if it has a queue | Not timed. By arithmetic, the origin's reads would still be refused, which happens at two windows. |
| **A link is full at its shortest round trip plus 25 ms** | Chosen (`9a1cdffe`). Nothing changes for links under 11 ms, and at most 100 ms count as distance. |

These are dev builds on six cores of a very busy host, and did not run in turn. The first row's build also had the change for paused nodes.

| | Auctions failed | Updates failed | Auctions' p99, ms |
|---|---|---|---|
| Before | 127; 12,087 | 0; 37,653 | 105; 2,007 |
| After | 0; 0 | 0; 13,666 | 175; 132 |

We did not trace the failed updates, and these runs cannot show whether the latency changed. A link that has only ever seen queues takes them for distance, and gets a larger window until it has one short round trip.

## Relocations for each put

The target is under 0.6 with the pool 60% live, and full shape has 0.74 to 0.81. **This was not improved.** The figures here are arithmetic.

With even overwrites, the emptiest segment is the oldest, and no choice of victims does better. If live data is a share *a* of the segments that take part, a victim's live share *u* solves ln *u* = (*u* − 1) / *a*, and a put costs *u* / (1 − *u*).

A record takes about 420 bytes with its part of the trailer, where the benchmark's 60% counts 399. So 20M keys fill about 2,000 of 3,250 segments.

| Segments that take no part | *a* | Relocations for a put |
|---|---|---|
| None | 0.616 | 0.53 |
| 2.25%: the reserve and the least head start of a pool of terabytes | 0.630 | 0.58 |
| 105, the most that the target allows | 0.637 | 0.60 |
| 124, the reserve alone with 40 nodes | 0.641 | 0.61 |
| 180: reserve, head start and open segments with 10 nodes | 0.652 | 0.66 |
| 250: the same with 40, if the head start were only a second of writes | 0.668 | 0.72 |
| 330: the same as it is | 0.686 | 0.80 |

The last row agrees with what is measured, so the choice of victims loses next to nothing. At this size the reserve alone rules the target out, and a pool of the full size should just meet it.

The head start is as long as the reserve, since one server of three takes a third of what is free when it dies. One of twelve takes less, so there it could be shorter. That would save 0.08 relocations for a put,
and give up over half of the time for which puts outlast a stalled round. We kept the slack.
