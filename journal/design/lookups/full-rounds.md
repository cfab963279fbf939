# Full rounds, and what an overload really costs

Date: 2027-01-10

## The problem

- Offered twice its capacity, the store completed about two thirds of its best rate of lookups. The aim is 90%. We blamed [a period that falls](a-lower-ceiling.md) when a backlog passes for full frames.
- A round begins at most 2,048 keys, which keeps turns short. So a bidder whose rounds were over 3 ms apart [shed auctions beside idle cores](../../measurements/the-whole-rate.md).

The two pulled against each other. The fall of the period was all that let a backlog out, so the earlier attempt to stop it (f50c1ba9) made the second problem worse.

## The rule

**A round begins when the period has passed, or as soon as it is full.** A line that the window stopped counts as not full, since it would otherwise get a small round for each answer.
The period then bounds no rate, and need not fall for a backlog. So load lengthens it until the keys that a round on time would have begun fill its frames.

The first version also went by those keys for the 200 µs that nearly empty frames add. So a caller with one large batch now and then passed for one with empty frames, and every light load's timing shifted.
`kept_segments_make_way_for_the_replica_that_a_large_table_lacks` then reached its path in 3 of 100 runs, where it needs 4. The trials below are of that version, which differs only near the least period.

In the simulator, one bidder with a period of 5 ms was offered 600,000 keys a second, with 200 ms for each auction. It refused 9,115 of 56,683 auctions before, and the rest had a p50 of 42 ms. Now it sheds none, with a p50 of 14.
That is `a_long_period_does_not_bound_a_bidders_rate`. Separate machines were not tried.

## The options

Commit aa3173ff has each behind a switch, which `trial/knobs.py` changes inside one running cluster, in random order. Runs are of `auction` in a release build, with 12M keys, and last 2 s after 2 s of warm-up.
The 32-vCPU EPYC's host withheld 380 s in all. A star marks a run from which it took over 10 s, and which says nothing. No answer was wrong.

| 40 + 12 | Lookups, M a second | Updates | Thousands of frames a second, to the pool and between nodes | Mean ms between rounds |
|---|---|---|---|---|
| Unchanged, offered 8M | 7.8, 7.2 | 0.94, 0.89 | 82, 134 | 4.9 |
| Unchanged, offered 16M, as are the rest | 5.0, 5.5 | 1.21, 1.32 | 57, 76 | 8.1 |
| **The rule** | **6.5, 6.1** | 1.35, 0.73 | 54, 70 | 8.7 |
| And the period may grow to a quarter of the line's wait, up to 5 ms | 5.8, 6.2 | 1.42, 1.19 | 52, 74 | 9.4 |
| That, with fullness as it was | 5.2, 6.3 | 1.24, 0.78 | 51, 65 | 8.8 |
| The longer period, and no owner is asked | 5.4, 5.6 | 1.35, 0.81 | 50, 60 | 9.8 |
| The longer period, and no early round while the steward is behind | 5.6, 3.0* | 1.08, 0.37* | | |
| The longer period, and rounds of 4,096 keys | 4.6, 2.8* | 1.24, 0.44* | | |
| The longer period, and windows that allow a queue of 3 ms | 4.1, 3.4* | 0.91, 0.46* | | |
| The longer period, and writes are shed like lookups | 4.5, 3.8* | 0.45, 0.96* | | |
| The longer period, and writes gather for 20 ms | 3.7*, 2.9* | 1.07*, 0.72* | | |

With 10 + 3, whose servers are the limit, 16M offered gave 5.7 and 6.2 unchanged, 7.0 and 8.2 with the rule, and 4.5 and 7.1 with the longer period too. That was dropped, since it gained nothing and would slow the node's peers.

SECOND

## Wrong guesses

- **Frames shrink in an overload.** They do not. The period fell, but a node's turns were so long that its rounds were 8 ms apart, and it sent 40% fewer frames than at 8M. A longer period has next to nothing left to save.
- **Larger frames would raise the rate that full shape passes.** The rule acts only on a backlog, and a run that passes has none.

## What still limits it

LIMITS
