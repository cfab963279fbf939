# Single keys and plain calls

Date: 2027-01-08

## The problem

[Two aims were missed](../../measurements/routes-callers-and-workloads.md). The `ycsb` workloads were slower than on 8d0e52a, and tasks and threads did not reach three quarters of a pipeline's rate.
**Both are still missed.** A job of one key now costs less, but the p50s and the plain calls are as they were.

Unless a figure says otherwise, it is from one run of 2 s with a release build on 32 AMD EPYC vCPUs, and a cell has the p50 and p99 in ms, and cores.
Groups of runs waited for the host for at most 0.4 s at quarter scale, and 3 s at full shape, which had 8M keys.
The *small* runs had 8 Xeon cores of a busy machine, debug assertions and at most 1M keys. Like runs there differ by a factor of two in the p99.

## What a job of one key costs

In a small run of `ycsb-c`, a lookup took 1.0 µs on the node's thread and 0.8 on the caller's. The reader's steps, which are the floor, were under a quarter of the first.
Most of the rest is paid for each batch, so an auction spreads it over 20 keys. Four changes cut that, and none was timed alone.

| Change | Before |
|---|---|
| A batch's head has three cache lines. What is rare lies in a box, and copied keys are bits. | It had five, and a list of copied keys. Each crosses between cores twice. |
| The node works out its wall time once for all jobs of a turn. | 3.5% of the node's thread |
| Latencies are added up before they go into the shared histogram. | 2.4% of it, with two atomic additions for each job |
| The caller keeps one short key in place. | An allocation for each job |

| `ycsb-c` at quarter scale | 0.1M | 2M | 4M | 7M | Completed of 12M |
|---|---|---|---|---|---|
| 8d0e52a | 0.32, 0.8, 10.0 | 0.42, 1.4, 17.1 | 0.45, 1.6, 19.1 | 0.56, 3.6, 20.5 | 10.5 |
| Before (fda8e21f) | 0.50, 1.2, 7.7 | 0.68, 1.0, 8.3 | 0.74, 1.1, 9.8 | 1.46, 67, 15.7 | 8.0 |
| **Now** | 0.51, 1.2, 8.0 | 0.71, 1.7, 8.4 | 0.74, 1.1, 9.4 | 1.37, 54, 14.8 | 10.3 |
| With eager rounds | 0.39, 0.8, 9.7 | 0.48, 0.9, 11.4 | 0.66, 1.3, 11.6 | 1.09, 17, 17.9 | 8.6 |

Small runs with 2 bidders do not confirm that gain. One of each, some minutes apart, completed 2.2M before and 2.9M after. Three pairs in turn, on a busier machine, had 1.5, 1.8 and 1.6M before, and 1.7, 1.8 and 1.6M after.
We guess that the p99 at 7M comes from [one thread](one-thread.md) that is kept for too long. That was not shown.

## Eager rounds, not kept

The longer p50 is a wait. A key waits for a round, its second read for the next round, and the answer for the end of a rest.
In the commit "Let lookups of single keys wait for no round while there is time to spare", a reader that has only single keys sends its next reads as soon as the last are answered, and does not rest, while the period is under 500 µs.

| Run | 8d0e52a | Now | Eager |
|---|---|---|---|
| `ycsb-b` at 0.1M | 0.34, 0.8, 11.6 | 0.81, 1.3, 8.5 | 0.53, 1.0, 11.0 |
| At 1M | 0.57, 1.1, 16.3 | 0.85, 1.3, 8.8 | 0.61, 1.1, 12.0 |
| At 3M | 0.91, 2.0, 19.2 | 0.93, 28, 11.9 | 0.86, 12, 15.2 |
| At 2M and full shape | | 2.43, 4.0, 22.4 | 2.35, 4.0, 22.7 |
| `ycsb-a` at 0.3M | 0.60, 1.1, 16.3 | 0.95, 1.5, 9.8 | 0.56, 1.1, 12.4 |
| At 1M | 1.33, 4.0, 17.0 | 1.11, 2.8, 11.4 | 0.90, 4.0, 13.0 |

At light loads that closes over half of the gap, for a fifth to a third more cores. But no further rate passed, `ycsb-c` completed less, and the p99 of updates in the last row went from 9.5 to 19 ms.
Single runs cannot tell those losses from chance, and it was not run under faults. It is worth another trial.

## Plain calls

With 10 bidders at 1.8M in a small run, a pipeline's thread took 5.1 cores. With tasks the node took 4.1, the worker 1.4 and the generator 0.8.
So the worker is the whole gap, at 4.5 µs for each call. Its largest items are copying and switching threads, and no function of the library has over 3% of it.

A record of context switches showed the node losing its core 3,300 times a second. Half of the worker's runs took under 8 µs: it was woken, ran one task and slept again.

| Trial | Result |
|---|---|
| The commit "Have a caller that is woken wake the others" | The node lost its core 1,200 times a second, and the worker's median run was 25 µs. But the p99s below hardly moved. Not kept. |
| That, and a timer slack of 1 ns for all threads | A little better for tasks, within the noise. Not kept. |
| Callers' threads ask for short slices, in the commit "Try rounds that follow each other at once, and short slices for callers". | At full shape and 4.5M, the p99 of tasks went from 24 to 14, and that of threads from 29 to 32. No further rate passed. Not kept. |

| The p99 in four small runs at 2.1M | Now | Shared wakes | And no slack |
|---|---|---|---|
| Tasks | 7.4, 7.6, 11.8, 15.1 | 6.1, 7.9, 9.9, 12.6 | 3.6, 5.5, 8.7, 12.0 |
| Threads | 6.9, 14.9, 15.0, 16.2 | 5.6, 10.3, 17.5, 20.6 | 6.1, 13.5, 14.1, 14.3 |

We had expected those switches to be most of the gap. At full shape a pipeline passed 6M, and tasks 3M but not 4.5M. Threads passed nothing: their p99 was 13 ms at 3M, and 2 s at 2M, which was their first run.
A thread now keeps its waker from call to call, which was not timed. To let a runtime's worker run the node is still untried.
