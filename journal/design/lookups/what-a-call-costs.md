# What a single call costs

Date: 2027-01-09

At full shape, tokio tasks [pass half of a pipeline's rate](waking-tasks.md), where the aim is three quarters. Earlier trials changed who wakes whom. These tried to make each call cheaper.
**None was kept, and the aim is still missed.** Together they save at most 2% of a bidder's CPU time, where by the figures below the aim needs about 15%.

## Method

Release builds ran on 3 cores of a busy AMD EPYC VM. The rate for each bidder and the generator's cadence are those of full shape at 4.8M. The period is fixed, so that rounds do not fill what a change saves.

```sh
hotshard bench auction --nodes 2 --memory-servers 2 --keys 300k --even-memory \
    --rate 240k --cadence-us 500 --gather-us 1600 --caller CALLER
```

Commit 037b6139 has each trial behind a letter, and `trial.py`, which lets them take turns within one run. It keeps the cores awake with loops in the idle class, which cut the stolen time from 0.7 cores to under 0.15.

## Where the time goes

Figures are for one auction with its 2.4 updates, over the bidder's threads. Each is from one run. The counts are of `perf`'s tracepoints over 5 s.

| Caller | µs of CPU | System calls | Wakes of other threads | Switches |
|---|---|---|---|---|
| `pipeline` | 58 | 1.12 | 0.23 | 0.27 |
| `tokio` | 91 | 1.43 | 0.55 | 0.72 |
| `threads` | 89 | 3.11 | 1.38 | 1.78 |

Seven calls in ten are updates, and each has a task. The worker takes 6 µs for a call, which is two thirds of the gap.

| The function that a sample was in | Share of the worker |
|---|---|
| Tokio's, or the benchmark's task and channel | 30% |
| The library's | 20% |
| The kernel's | 14% |
| The allocator's | 13% |
| `memmove` | 11% |
| Others, such as iterators and clocks | 12% |

On all threads together, the functions of `crates/client` have 7% of a bidder's samples. So calls that cost nothing there would still miss the aim.

## Trials

Cells are medians of 26 or 27 turns of 0.2 s. Cores are those of both bidders. The node's thread varied by 4% under trials that do not touch it.

| Trial | Workers' cores | All threads' cores | Thousands of switches a second | p50, p99 in ms |
|---|---|---|---|---|
| **As it is** | 0.268 | 1.10 | 14.2 | 4.8, 9.2 |
| 1. The node prefetches mailboxes, envelopes and tasks before it delivers | 0.264 | 1.07 | 13.9 | 4.8, 9.9 |
| 2. The first task that is woken prefetches the others and their results | 0.255 | 1.09 | 14.1 | 4.9, 9.3 |
| 3. A call reads the clock once and not three times, and skips the queue's checks | 0.262 | 1.10 | 13.7 | 4.8, 9.2 |
| 4. Writes' results wait up to two turns for a batch's | 0.264 | 1.11 | 13.8 | 4.9, 9.3 |
| 5. Batches are woken before writes | 0.266 | 1.12 | 14.3 | 4.8, 10.7 |
| All five | 0.260 | 1.10 | 14.4 | 4.8, 8.8 |
| No alarms, which breaks deadlines and only bounds a gain | 0.248 | 1.09 | 13.7 | 5.1, 10.1 |
| All five, and [the worker runs the node](waking-tasks.md#tasks-at-full-shape) | | 1.04 | 9.6 | 4.0, 9.1 |

A pair of profiles, without and with the first three, had 9% fewer samples in the worker and 2% fewer in the bidder. For threads, trial 4 spared no switches: 21,800 a second against 20,600.

**We expected most from trial 2.** The worker's hottest instructions follow the loads of a task's state and of its counted references, and a pipeline prefetches all that it touches.
But those instructions were as hot with the hints, and the hints took next to no time. We now guess that they wait for the fresh memory of a task that was just spawned, which the library never sees. That was not shown.

The last row repeats what full shape showed: a shorter p50 and the same p99.

**The trials at full shape show nothing.** The host withheld 18 of 32 cores, and the vCPUs waited 1,883 s in a run of 114 s. Tasks completed 7% of 4.2M.

## Large values

We also profiled `EXPIRE` and `GETSET` of 900 KB for work that [the format](../writes/long-values.md) does not force. Sending to sockets had 30 and 33% of the nodes' samples, and copies at least 12 and 6%.
No function of the node stood out. That agrees with [the last look](../writes/cheaper-fields.md), so nothing was changed.

## What is left

A pipeline has one thread and no task. The benchmark's tasks have three threads, and 3.4 tasks for each auction. The only large gain so far came from [running all on one thread](waking-tasks.md#tasks-at-full-shape), which is the caller's choice.
