# Paced rounds

> Partly replaced by [a-period-that-follows-load](a-period-that-follows-load.md).

Date: 2027-01-06

## The problem

With 40 + 12 on one machine the store passed no rate: at 1M lookups/s its p50 / p99 was 13 / 40 ms, with 28 cores busy. A node filled its spare time with smaller
frames, which others paid to receive. Six mechanisms decided when to send, and three of a lookup's four hops waited for a link's turn.

## The design

One scheduler knows three kinds of message. Callers' requests gather once, at the origin, and leave in rounds. Answers leave at once, and reads when the round's answers are
in. All that only writes wait for rides on those frames. Callers do not wake the node for a job that its next round will take anyway.

## How it was measured

`auction` on a 32-vCPU Zen 3 virtual machine, 3M or 4M keys, runs of 2 or 3 s, one for each cell. Cells are p50 / p99 in ms. The host was shared: the same setting gave a p99 of 12 ms
in one minute and 36 in another, in step with the time that its CPUs waited for the host's. Only large differences mean anything. The settings are in trial commits
4ceebeb, 36fd2b3, 4e07466, bc0cbc2 and 5e2a84b, which are in the history and not in the tree.

## What each step gained, at 40 + 12

| Step (4ceebeb) | 1M | 3M | 5M |
|---|---|---|---|
| Before, in other sittings | 10.5 / 29, 13 / 40 | 19 / 100 | 51 / over |
| Rounds alone, on streams | 9.8 / 25 | 25 / 183 | 79 / over |
| With [datagrams](datagrams.md) | 7.4 / 18 | 17 / about 90 | 74 / over |
| And nodes rest 200 µs after a turn | 5.8 / 10.6 | 12 / 125 | 40 / over |
| And servers rest 150 µs | 5.9 / 10.2 | 11 / 48 | 28 / 177 |
| Datagrams, with twice the period | 10 / 26 | 25 / 182 | 80 / over |
| Datagrams, without short time slices | 6.9 / 15 | 16 / 68 | 51 / over |

**Rounds alone gained nothing**, which was not what we expected. Frames fell by a fifth, but each one woke its receiver, and a wake costs about 20 µs on these machines. So a
paced node now leaves its sockets unread for an eighth of a period after each turn, and a server with many active connections rests too. That was the largest single gain.

| Step (36fd2b3, 4e07466) | 2M | 4M |
|---|---|---|
| 40 stewards, woken only by a timer | 8.8 / 14.3 | 20 / 129 |
| 13 stewards, no rests | 12 / 39 | 54 / over |
| 13 stewards, woken only by a timer | 8.2 / 15.4 | 12 / 29 |
| 13 stewards, a rest and then the usual wait | 6.2 / 11.5 | 14 / 63 |
| 8 stewards, woken only by a timer | 7.5 / 14.5 | 21 / over |
| 13 stewards, [two sides](two-sides.md), period = queueing | 5.4 / 11.4, 25.9 cores | 11 / 90 |
| The same, period = 2 × queueing | 6.0 / 10.6, 24.2 cores | 13 / 260 |
| The same, period = 3 × queueing | 6.0 / 11.2, 21.7 cores | 9.0 / 19 |
| The same, period fixed near 3 ms | 6.2 / 12.5, 18.5 cores | 9.2 / 22 |

Waking only by a timer was no better than a rest followed by the usual wait, and it costs an idle node its promptness, so it was dropped.

Timing each hop at 2.5M (5e2a84b) showed where the rest goes. With a period of 4.5 ms, an ask's round trip was 1.0 / 2.5 ms, a round's answers were all in after 2.0 / 3.4 ms, and
the pool's round trip was 0.8 / 1.5 ms. With a period of 3.2 ms they were 1.6 / 4.7, 1.9 / 3.1 and 1.1 / 2.6. What a shorter period saves in gathering it loses in waits for a core.

## The period

It is 40 µs for each link that a round uses, or three times the queueing at the pool's hop if that is more. Queueing is the round trip less the least one seen, so distance alone does not
lengthen it. At first all queueing counted. At quarter scale that lengthened the period for the wait behind a round's own frames: 2.5 / 38 at 4.5M, against 1.7 / 3.1 without the term. Queueing under half of the
least period no longer counts.

## Quarter scale

Here the first version was a loss: 6.4 / 173 at 4M, where the old code had 1.6 / 3.8. The node slept between frames and came back to cold caches. A loop that is busy for over 60% of its
time now spins through short gaps (bc0cbc2): 1.3 / 4.3 against 1.8 / 7.9 at 3M, and 2.5 / 38 against 5.0 / 165 at 4.5M. That brought it level with the old code, and no further.

## Closed loops

Gathering is pure loss when the callers are all waiting. The scheduler remembers the most jobs that were lately under way, and starts a round as soon as that many are. That was not
enough: 8 to 50 Redis clients lost 15 to 50%. Now a round also starts when no reply is on its way, writes are held back only beside lookups, and a server with few connections spins.

| `redis-benchmark`, thousands a second, three runs in turn | Before | Now |
|---|---|---|
| 1 client, `GET` | 6.8, 5.5, 5.9 | 5.7, 4.7, 4.7 |
| 8 clients, `GET` | 39, 33, 32 | 22, 19, 21 |
| 8 clients, `SET` | 22, 21, 21 | 19, 16, 18 |
| 50 clients, `GET` | 67, 58, 68 | 62, 64, 60 |
| 50 clients with 16 in a pipeline, `GET` | 632, 691, 674 | 748, 629, 679 |
| The same, `SET` | 480, 468, 503 | 525, 363, 427 |

A few clients that each wait for one reply are still slower than they were. The rule also undid most of the saving at light load: at 300,000 lookups/s quarter scale uses 13.6 cores, against 15.2 before.

## Not tried

- Waking once for a whole round's frames, with io_uring's count of completions in place of a rest. It would save the rests' 0.3 to 0.5 ms at each of three hops.
- A period over 5 ms. On [separate machines](../../measurements/separate-machines.md) with a slow network it seemed to stay at that bound.
