# What still limits lookups

Date: 2027-01-10

**We found nothing large left to remove from a lookup, or from a task's call. Tasks still miss three quarters of a pipeline's rate, and most of the gap lies outside the library.**
Two things changed: [the node's own thread wakes less](#the-standbys-timer), which saves about 1%, and [the guided build](#the-guided-builds-training) now covers tasks.

The *EPYC* runs are of 5bc1cf57 at full shape, with 12M keys, a plain release build and 3 s for each rate. The host withheld 910 s of CPU time in 185 s, so **their latencies show nothing**, and only their counts and shares are used.
The *Xeon* runs had 14 bidders and 4 servers on 12 cores of a very busy machine, with a period of 1.8 ms. Commit 18b0dd8f has the scripts and the switches. Each figure is from one run unless it says otherwise.

## Tasks

| EPYC, 3M | Cores | Thousands of switches a second | Threads that wait for a core |
|---|---|---|---|
| A pipeline, which also runs the node | 14.3 | 34 | 9.2 |
| The node's own thread beside it | 0.4 | 8 | 2.9 |
| With tasks, the node | 12.2 | 43 | 15.8 |
| The generator | 2.9 | 61 | 11.1 |
| The runtime's worker | 3.2 | 60 | 11.0 |

So an auction takes 1.1 switches with tasks and 0.3 with a pipeline, and three times as many threads wait. By the worker's time from 2M to 5M, a call costs it about 4 µs and a wake about 20.
A quarter of its samples are in the library's functions, a quarter in copying and allocating, a tenth in the kernel, and the rest in tokio and the benchmark's task.

To tell the causes apart, one cluster changed its caller from run to run.

| Xeon, 1.2M | Threads of a bidder | Bidders' cores | Switches for an auction |
|---|---|---|---|
| A pipeline that runs the node | 1 | 3.0 | 0.31 |
| A pipeline that calls `arm` | 2 | 3.3 | 0.71 |
| Tasks on the generator's own thread, which only the trial has | 2 | 3.8 | 0.71 |
| Tasks on a worker, as the benchmark has them | 3 | 3.9 | 1.46 |

**The node's thread of its own makes a third of the extra CPU time, the tasks over half, and the benchmark's third thread doubles the switches.**
In the last row the median auction took 7.6 ms. It spent 0.47 before its task first ran, and 0.33 after its task had the answer. At the p99 those were 6.3 and 3.7. A pipeline that runs the node has neither step.

Calls that cost the library nothing would spare about 1 of 22 cores at full shape. We had hoped for an extra wake or system call, but the worker sleeps no more often than the generator and the node bring it work.
That agrees with [the trials of cheaper calls](../design/lookups/what-a-call-costs.md), so none was repeated. We left the benchmark's third thread, since a gain from removing it would not be the store's.

Commit e9b9acb2 repeated those four callers and the standby's halves at full shape. **It shows nothing.** The host withheld 2,145 s in 170 s, and every run completed only 9 to 70% of 3M to 6M. No older build ran beside it.

## All processes together

These are shares of the EPYC's samples outside the idle loop, at 6M. The host had overloaded it, so frames were fuller than they are in a run that passes.

| Part | Share |
|---|---|
| Bidders in the kernel, nearly all of it for sockets | 22% |
| Bidders outside it, with their generators | 59% |
| Memory servers, of which 57% is in the kernel | 15% |
| Coordinators | 4% |

The largest function of a bidder, which takes the servers' replies in, has 6% of its thread. On the Xeon, all allocation had 3.0% of a bidder, all copying 3.4%, clocks 1.1%, and the sampling of hot keys 1.6%. No one caller had over 0.6% of the first three.
The heaps were on huge pages but for 1%, and 14% of TCP's packets had no data. [Fat LTO](../design/operations/guided-build.md) and [code on huge pages](../design/lookups/the-last-per-cent.md) had gained nothing before, and were not tried again.

A timer slack of 1 ns for the node's threads showed nothing in 12 pairs of runs, but the machine was far too busy to tell. Today a rest may end 50 µs late on those threads and at the servers, which could count where the limit is 2 ms.

## The standby's timer

While a caller runs the node, the node's own thread woke every three periods to see that it still did. It now sleeps on a timer that the caller puts off. It takes over at the same moment as before.
On the Xeon, odd and even bidders changed sides from run to run.

| | Before | After |
|---|---|---|
| That thread's wakes a second, for each bidder | 200 | 50 |
| Its share of a bidder's CPU time, with the turns that it took over | 3.3% | 1.5% |

Setting the timer takes 0.2%. A bidder's whole time fell by 0.9% over 28 runs, with a standard error of 0.4. Two earlier sets of 4 and 10 runs gave 1.7% and 0.1%. It was not timed on a quiet machine.

## The guided build's training

Code that the training never reaches is compiled for size. We profiled two other runs, and counted the share of their branch counts that falls where the training had next to none.

| Run | With the former training | Now |
|---|---|---|
| Full shape, at 1M on 12 cores | 0.8% | 0.5% |
| Tasks, with 10 bidders | 8.6% | 0.001% |

The training has gained a cluster of 14 nodes and 10 servers, tasks with ids on encrypted links, and a detached reader. Those three also run to their end on two cores. What they add to the speed was not timed.
The finished build ran twice in turn with a plain one, with 6 bidders at 0.8M on the busy Xeon. A pipeline took 2.8 µs a lookup against 3.3, both times. Tasks took 4.0 and 4.4 against 4.0, so no gain showed for them.

## What limits each aim

Figures without a link are from above. They are all from before today's changes to rounds, credit and cleaning.

| Aim | Where it stands | What limits it |
|---|---|---|
| The pool slice at 4.17M, within 2 ms | [A p99 of 3.2 to 4.2](full-shape-with-a-lower-ceiling.md#other-shapes-new-build-only) | A frame costs a server [12 µs](../design/lookups/the-slowest-auctions.md). Beside the verbs, that leaves time for so few frames that two periods and a round trip take 2 ms. |
| Quarter scale at 6.25M, within 2 ms | A p99 of [1.6 to 2.0](where-full-shape-goes.md#after-in-turn-with-050) on one host, and [2.1 to 3.4](full-shape-with-a-lower-ceiling.md#other-shapes-new-build-only) on another | There is no margin. One thread of a bidder [is full](../design/lookups/two-threads.md) near that rate, and the servers use 2.4 of their 3 cores at 5M. |
| Three times Valkey at full shape | [5M against 3.5M](full-shape-with-a-lower-ceiling.md) | CPU time. The machine saturates just over 7M on 27 cores, at 3.9 µs a lookup. 10.5M needs 2.6, and the profile is flat. |
| Full shape at 3M, within 2 ms | [A p50 of 2.9](two-threads-and-narrow-homes-on-loopback.md) | An auction takes two and a half periods of 1.1 ms, and frames at that period already fill 22 cores. The model's p99 is [2.7 at 4M](where-full-shape-goes.md). |
| Tasks at three quarters of a pipeline | [Half or less](what-requests-cost.md) | Three threads where a pipeline has one, and a task for each update |
| The Redis port at three quarters | [4M, and 5M once in two runs](what-requests-cost.md), against 6M | It was not looked at today. |
| `storm` at 80% of `auction` | [5M against 6M](what-requests-cost.md) | Met |
| 1.6 µs a lookup at quarter scale | [2.0 to 2.1](what-requests-cost.md) | Frames and wakes take 9 to 11 cores at any rate, and the aim allows 10 in all. |
| 460 bytes a lookup | [About 420](two-threads-and-narrow-homes-on-loopback.md) | Met |
| 200 bytes with `tiny-values` | 280, with 10 bidders and 4M keys on the Xeon | A fifth of such data is too little memory. Hot features lack copies, and the cleaner walks tables. With 64 MB a node it took 164, and with nothing to clean 212. |
