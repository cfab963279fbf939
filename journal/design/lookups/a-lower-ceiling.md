# A lower ceiling, and what else the slowest auctions wait for

Date: 2027-01-10

## The problem

With 40 bidders the store [passed 4M where 0.5.0 passed 6M](../../measurements/two-threads-and-narrow-homes-on-loopback.md), for the same CPU time. We suspected the rule that a round waits for the last one's answers.

## The method

Commits 9e5e58b3 and 677ad82f have each rule behind a switch, and time each auction's steps. `trial/knobs.py` changes the switches inside one running cluster, in random order.
Runs last 1 s and have a shift. They are release builds on 32-vCPU AMD EPYCs, with 12M keys and equal memory. The hosts withheld 31 s in the first sitting and 48 s in the second, mostly from a few runs.
Like runs differ by a quarter in their p99, so only large differences count. Times are in ms. No answer was wrong.

## Where an auction's time went

These are means in the first sitting. *Slow* auctions lie between the 98th and the 99.8th percentile.

| Run | Until it is submitted | Until its round | Until the second | Further rounds | Until it is answered | Until its caller has it | With a third round |
|---|---|---|---|---|---|---|---|
| 40 + 12 at 6M, middle | 1.2 | 0.5 | 2.8 | 0.2 | 2.1 | 0.4 | 8% |
| Slow | 2.7 | 2.1 | 5.0 | 0.5 | 4.0 | 1.2 | 12% |
| 26 + 2 at 3M, middle | 0.2 | 0.1 | 0.6 | 0.0 | 0.4 | 0.1 | 1% |
| Slow | 0.4 | 0.3 | 0.9 | 0.1 | 0.7 | 0.2 | 13% |
| 10 + 3 at 6.25M, middle | 0.2 | 0.1 | 0.4 | 0.0 | 0.4 | 0.1 | 8% |
| Slow | 0.2 | 0.2 | 0.4 | 0.5 | 0.4 | 0.1 | 90% |

**At full shape the slow auctions took no more rounds. Their rounds were 5 ms apart, which was the ceiling.** Two servers on one core wait for each other, so their load seldom fell under 85% at any period, and the period went on growing.
From a mean of about 2.3 to 3.4 ms, that saved the nodes 0.8 of their 18.3 cores.

In an overload the opposite happened. A late round has many keys, which passed for full frames, so the period fell to 0.6 to 0.9. Writes gather by the period, so frames between nodes rose from 135,000 a second to 190,000, just when time was shortest.

## Each change by itself

| 40 + 12 at 6M, first sitting | Auctions' p50 | p99 | Nodes' cores |
|---|---|---|---|
| Unchanged | 6.8, 7.4, 6.8 | 15.0, 16.3, 15.0 | 18.3 |
| No round waits for answers | 6.1, 8.4, 6.9 | 16.1, 21, 16.1 | 18.3 |
| No extra looks while swaps are awaited | 10.0, 5.4, 6.6 | 43, 18.2, 19.7 | 18.5 |
| One look in a period | 8.7, 6.1, 8.6 | 25, 17.4, 23 | 18.5 |
| Looks 0.3 of a period apart, while answers are awaited | 7.2, 7.7, 6.3 | 19.1, 17.5, 17.2 | 19.0 |
| Frames are never twice as full | 5.4, 5.9, 6.1 | 11.2, 14.8, 14.2 | 18.6 |
| A ceiling of 2 ms | 6.8, 6.3, 5.3 | 43, 16.5, 11.8 | 19.6 |
| Waits for a core count once | 6.8, 7.9, 7.1 | 37, 60, 30 | 21.9 |
| Writes gather for up to 16 ms, which saves a fifth of their frames | 10.7, 6.4, 5.4 | 31, 15.4, 15.4 | 18.1 |
| Servers never rest | 11.5, 10.9, 10.4 | 20, 24, 20 | 17.5 |
| Servers rest twice as long | 7.9, 7.2, 7.1 | 17.5, 15.7, 15.2 | 19.2 |
| Bidders may use any of their 26 cores, not a pair | 6.2, 6.9, 7.2 | 15.0, 18.2, 17.9 | 19.4 |
| Time slices of 0.3 ms | 7.1, 7.7, 8.4 | 18.3, 17.7, 18.7 | 18.6 |
| Of 5 ms | 5.2, 7.8, 7.1 | 14.7, 18.9, 19.7 | 18.5 |

In the second sitting, all rows but the first judge fullness by the period, never let frames be twice as full, and post watermarks before replies. In all but the first and the last, a steward's work also gives way to lookups.

| 40 + 12 at 6M | Auctions' p50 | p99 | Updates' p50 | Waited for a watermark |
|---|---|---|---|---|
| Unchanged | 7.0, 5.7, 8.6, 7.0 | 15.9, 12.7, 22, 20 | 28 | 7.0% |
| With those changes | 6.0, 6.3, 7.0, 5.2 | 20, 20, 18.0, 15.6 | 26 | 5.0% |
| And a ceiling of 2.2 | 6.5, 6.6, 5.5, 4.9 | 16.2, 20, 12.9, 12.0 | 26 | 6.1% |
| 1.8 | 5.3, 5.9, 5.3, 4.9 | 11.6, 17.5, 16.3, 12.7 | 25 | 6.1% |
| 1.5 | 4.7, 5.4, 5.7, 5.2 | 15.0, 15.4, 18.9, 43 | 24 | 8.9% |
| Not a ceiling, but waits count twice | 5.9, 7.6, 5.0, 6.0 | 14.5, 33, 25, 27 | 27 | 8.6% |
| Not a ceiling, but a quarter of the gain, and no heed to a node's own load | 10.4, 8.7, 10.0, 9.6 | 55, 50, 52, 57 | 29 | 16% |
| **1.8, and nothing gives way** | **5.4, 5.2, 5.4, 5.3** | **12.5, 13.4, 17.0, 12.0** | **24** | **6.2%** |

At 7.5M, which is beyond that host, those changes took the p99 from 131, 108, 113 and 58 to 77, 81, 30 and 42.

| Other changes | Result | Kept |
|---|---|---|
| A watermark is posted before a cycle's replies, which take 0.3 ms with 26 members | At 26 + 2, 1.2% of batches waited for one, against 1.5% | Yes |
| A server with few links spins once it is half busy | At 10 + 3 and 6.25M the p99 was 1.44, 2.69 and 1.44, against 1.94, 1.90 and 1.74. The servers took 0.4 cores more, and the nodes 0.4 less. In the second sitting the nodes took 0.4 more. | Yes |
| The same with 26 links | The p99 stayed, and the period grew from 0.57 to 0.66 | No |
| Replies and cycles give way to answers, rounds and looks, for up to a period | Answers reached their callers 0.1 to 0.2 sooner. The p99 stayed, and at 26 + 2 the period grew from 0.62 to 0.72. | No |
| Frames are never twice as full | At 10 + 3, three of 12 runs had a p99 of 9 to 121, against two of 16 with 2.7 and 6.5. Frames are half of a server's time there. | No |
| A node is paced once its close rounds outnumber the others by four, and not by any one | In the simulator at 670 batches a second on each node, 70 to 75% took two round trips, against 51 to 56%. With 40 bidders at 0.5M nothing changed. | Yes |

## The choice

The ceiling is three times the least period of a node's own round, plus 30 µs for each frame that a server gets in a period. That is 1.8 ms at 40 + 12, 1.3 at 26 + 2 and 0.66 with four nodes.
An overloaded node's rounds stretch by themselves, so the ceiling seldom adds a frame there. Fullness counts only the keys that a round on time would have had.

[The result](../../measurements/full-shape-with-a-lower-ceiling.md) is level with 0.5.0, and no better.

## Wrong guesses

- **The waiting round, the extra looks and third rounds.** None sets the p99 at full shape. Third rounds do at quarter scale, where most of them wait for a watermark.
- **The pair of cores with four bidders.** It has two fifths of the slow auctions, but other ways of dealing the cores gained nothing.
- **Frames and wakes take half of the machine.** By the rows above, the nodes take about 16 cores and 5 more for each round in a millisecond. With frames between nodes and the servers' part, that is under a third.
- **A quarter of the machine is idle.** A frame and a lookup cost a server 12.7 and 0.18 µs where it has a core to itself, and 1.6 times that at full shape. The vCPUs are probably halves of cores, and the rate that saturates is only a quarter over 6M.
- **io_uring.** In a profile of 40 nodes at 2M on a Xeon, entering system calls and finding their sockets took about 2% of the nodes' time. Sending took 29%, nearly all inside TCP, which a ring does not shorten. It was not built.

## Changes of threads

A reader was taken back after 3 s without need, and cleaning comes in bursts, so [40 nodes changed threads 500 times](../../measurements/second-run-with-credit.md) in one run.
A reader that is wanted again within two minutes now stays through three times that lull. Bursts every 8 s then cause three changes, however long they go on. That was not tried on separate machines.

## What the new timing showed in the simulator

`a_double_failure_in_an_overload_gives_no_unknown` failed in two of its four seeds, and in six of the first 20 that have lookups beside their writes. A write that had waited 0.7 s in its line left with 1.09 s to spare, for a steward that then took over 0.6 s to answer, and died.

| What a queued write needs, beside the 1 s after which it is final | Seeds that fail, of 20 |
|---|---|
| Nothing | 6 |
| Nothing, but at least the last answer's time and 0.7 s | 5 |
| The time of the steward's slowest recent answers, up to 0.3 s | 3 |
| Up to 0.45 s, which would refuse writes before their line counts as overloaded | 2 |

**None was kept.** Commit 24cb345c has the third, with which `a_late_server_that_is_needed_causes_no_refusal` failed. So whether the first test passes is a matter of chance. In the three seeds that were left, credit let one origin send 50 to 100 large writes within 0.2 s, and the steward held some for a second or until it died.
