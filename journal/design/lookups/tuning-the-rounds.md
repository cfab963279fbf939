# Tuning the rounds once lookups were cheap

> Partly replaced by [a-period-that-follows-load](a-period-that-follows-load.md).

Date: 2027-01-08

## The problem

With [cold caches](cold-caches.md) mended and [one thread for a bidder](one-thread.md), 40 bidders completed 7 to 8M lookups a second, but passed far less. The p99 is two or three periods plus the waits for a core, so the rule that sets the period decides the passing rate.

All trials are single runs of 3 s with 20M keys and equal memory, on a 32-vCPU Zen 3 whose host had other tenants. Settings were switched inside one running cluster, so that neighbouring trials share their state.
Like trials differ by a third in the p99, and by a factor of two between hosts, so only large gains can be seen. Latencies are the p50 and p99 in ms.

## What was kept

| Change | What we saw |
|---|---|
| A steward's patient frames wait for the end of its cycle | The p50 of updates fell by 2 to 4 ms. A reply no longer just misses a frame and waits a whole patience. |
| A round is strained only by its own frames | A steward's later frames to the pool had counted too, so stewards kept longer periods than other nodes for no reason. |
| One round in 16 may be strained, and not one in 4 | A strained round puts its batches off by a whole period, which is the p99. Not timed apart from the row above. |
| A job that comes in a period's last quarter begins the round | It spares a wake-up. Not timed apart. |
| The period stops growing at 64 keys for each link | With 192 it ran to 4.5 ms at 7M, where frames were no longer what the servers lacked time for. |
| Rounds with under 12 keys for each link are up to 400 µs apart | With 10 bidders at 1M, 9.5 cores became 7.6, and 0.7, 1.2 became 1.0, 1.4. At 5M the period did not change, and the two trials had 1.2, 2.8 with it and 1.1, 2.1 without. |

A longer least period for all rounds was the other way to the last gain. It costs time where there is none to spare, with 10 bidders:

| Least period, before the links' share | Cores at 1M | At 1M | At 5M |
|---|---|---|---|
| 100 µs | 9.4 | 0.6, 1.1 | 1.0, 1.6 |
| 200 µs | 8.1 | 0.8, 1.2 | 1.0, 1.8 |
| 300 µs | 7.3 | 1.0, 1.4 | 1.1, 2.0 |

## What gained nothing

These had 40 bidders at 7M, where three trials with no change gave 6.1 to 6.6 and 18.7 to 20.6, after a first of 28.5, 494.

| Trial | Result |
|---|---|
| Frames count as full at 40 keys | 7.6, 29.1 |
| One round in 4 strained | 8.2, 28.8 |
| Four looks at the sockets in a period, not two | 7.2, 22.1 |
| Servers rest for 200 µs | 7.6, 28.9 |
| Time slices of 3 ms | 6.8, 23.0 |
| 8 cores for the servers, shared or in sliding windows | 5.8, 18.2 and 6.8, 35.8 |
| No pinning, on a slower host | 35.6, 438, against 12.2, 53.5 |
| 24 stewards with more memory, not 32, on that host in a calmer minute | 6.5, 22.9. Frames between nodes fell by only a tenth. |
| No moves (`--policy static`) | 5.1, 13.8, but the host took a quarter as much time from that run, so it shows nothing. |

A patience of 14 ms in place of 10 saved half a core, and took the p99 of updates to 45 ms of the 50 allowed.

## What is left

At 7M the 27 busy cores divide as follows, in a flat profile whose largest items wait for memory.

| Part | Cores | µs for each lookup |
|---|---|---|
| Nodes, in the kernel | 5.6 | 0.80 |
| The reader, with most of the copying and hashing | 7.5 | 1.07 |
| Stewards, origins and links | 4.8 | 0.69 |
| The generators' own functions | 1.6 | 0.23 |
| Servers, in the kernel | 3.5 | 0.50 |
| Servers' verbs | 2.2 | 0.31 |
| Coordinators | 0.9 | 0.13 |

A node that is on a core for half of the time also waits for one for a third of it, and a frame's round trip has a p50 of 1.1 ms and a p99 of 4.5. Two of those in turn, each the slowest of six, make the limit.
A trial that ignored watermarks, which is not safe, took a quarter off the p50 near saturation. That bounds what a quicker settling could gain.

With 10 bidders, each one's thread is full at about 5.5M. A second thread takes over only the caller's share, which is a sixth, and adds the hand-off. To use the second core, stewarding would need a thread of its own.
