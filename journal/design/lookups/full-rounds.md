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
`kept_segments_make_way_for_the_replica_that_a_large_table_lacks` then reached its path in 3 of 100 runs, where it needs 4. The first trial below is of that version.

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

## The rule as it is, and the caller's share

Commit 42d23117 has these switches. Its host withheld 36 s in all, and full shape had 3 s of warm-up. No answer was wrong.
The generator drops an auction that it is 0.9 s late with, and that counts as *unsent*. Unknown updates are as the nodes counted them, in three runs together.

| 40 + 12 | Lookups, M a second | Updates | Lookups shed by nodes, M a second | Unsent requests, M in all | Unknown |
|---|---|---|---|---|---|
| The rule, offered 8M | 7.9, 7.5, 7.7 | 0.95, 0.96, 0.95 | 0.4 | 0 | 0 |
| Without it, offered 16M, as are the rest | 4.7, 5.4, 4.1 | 1.66, 1.80, 1.32 | 1.8 | 2.8 | 0 |
| **The rule** | **5.5, 3.8, 5.6** | 1.24, 0.78, 1.67 | 2.5 | 2.4 | 38 |
| And a caller that is behind gets as long as the node's last turn, not at most 1 ms | 2.5, 2.8, 4.0 | 0.65, 0.05, 0.60 | 10.6 | 0.3 | 41,880 |
| That, and writes are shed in the same share as lookups | 7.5, 5.6, 6.9 | 0.93, 1.01, 0.90 | 8.6 | 0.1 | 0 |

The generators counted more as unknown in the three middle rows: 55,679, 46,785 and 30,176. They count what is still under way 3 s after a run, and were up to 1.8 s behind. That was not traced.

| Other runs | Without the rule | With it |
|---|---|---|
| 10 + 3, offered 16M: M lookups a second. At 8M the rule gave 7.0, 7.1 and 6.5. | 6.3, 5.4, 5.9 | 6.2, 7.0, 7.9 |
| 40 + 12 at 5M: p99 in ms | 16.3, 8.1, 14.2 | 8.4, 9.5, 15.7 |
| 10 + 3 through the Redis port at 2M. The second's runs had twice the cleaning. | 2.0, 2.3, 2.6 | 4.1, 2.6, 2.4 |
| `ycsb-b` there at 3M, through the library | 1.2, 1.6, 1.4 | 1.5, 1.6, 1.3 |

**So where the servers are the limit, the rule keeps the best rate of lookups. At full shape it gains nothing that both sittings show, and 90% is missed: the mean is 65%.** Updates miss it at 10 + 3 too.

## Wrong guesses

- **Frames shrink in an overload.** They do not. The period fell, but a node's turns were so long that its rounds were 8 ms apart, and it sent 40% fewer frames than at 8M. A longer period has next to nothing left to save.
- **Larger frames would raise the rate that full shape passes.** The rule acts only on a backlog, and a run that passes has none.

## What still limits it

**The queue is in the caller, and updates take the lookups' time.** A caller that drives its node gets [at most 1 ms after each turn](../overload/own-queues.md#a-driving-caller-gets-half-of-its-thread), and rounds are 8 ms apart.
So the generator drops most of the excess, and the node sheds under a third of what it sees. It then spares nearly all writes, and completes up to 1.8 times its best rate of them.

The last row of the full shape's table mends both, and completes 87% of the lookups and all of the updates. **It was not kept.** Its first half alone is a collapse that we do not understand, so the whole may be close to one.
Its second half gives up the choice that a lost update costs more than a lost auction. Neither half has been through the fault tests. The next steps are to trace that collapse, and to let a caller say how late its requests already are.
