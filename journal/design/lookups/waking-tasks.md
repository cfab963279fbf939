# Waking tasks

Date: 2027-01-09

## The problem

At full shape, [tokio tasks passed half of a pipeline's rate](when-reads-leave.md), and the `ycsb` workloads had longer p50s than on 8d0e52a.
**Both aims are still missed.** Tasks now take two fifths fewer switches of threads, and had a p99 a ninth shorter where the rules took turns within one run. But they pass no further rate.

## Where the time goes

These are for one bidder in a second, with 5 bidders and 4 memory servers on 4 cores of a busy machine, at 700,000 lookups a second. The tasks' run was profiled afterwards. System calls were not counted.

| Caller | Cores | Sleeps | Times that the node's work lost its core | Pool frames for an auction |
|---|---|---|---|---|
| `pipeline` | 0.41 | 1,930 | 1,410 | 0.8 |
| `arm` | 0.43 | 3,340 | 1,300 | 0.8 |
| `tokio` | 0.53 | 6,930 | 2,870 | 0.5 |

The worker alone slept 4,160 times, although the generator and the node, which bring it work, slept 2,710 times together. The node woke one task, lost its core to the worker, got it back, and woke the next.

With that mended, the worker takes a fifth of a bidder's time. The kernel has 29% of that, and no function of the library has 2%. So we did not try to make a call cheaper.

## What was kept

A task whose call has ended wakes the tasks that the node has not reached (`crates/client/src/wakes.rs`). This is the third form of [shared wakes](single-keys-and-plain-calls.md#plain-calls), and the first with a quiet trial.
Unlike the last, it does nothing while the node keeps its core, and leaves threads alone. The node also lets go of a task as soon as anyone has woken it, so the worker frees what it allocated.

**A task could sleep past its deadline.** The node leaves all results of a turn before it wakes anyone, and an alarm woke only a caller that had no result. So a task waited for a node that lost its core in between.
We found that by reading. An alarm now wakes a task in any case, and a unit test fails without that.

## Trials

Commit 95641cb7 has each rule behind a letter, and `trials.sh`. Within one run the rules take turns in random order, for 0.2 s each, and cells are medians. The machine had 32 AMD EPYC vCPUs, and the builds were not profile-guided.

### Tasks at full shape

This run had 8M keys at 4.5M lookups a second, and 7 or 8 turns of each rule. Its group of runs waited 2.8 s for the host. All rows but the first have shared wakes.

| Rule | p50, p99 in ms | Thousands of switches a second | Cores of nodes' threads and workers |
|---|---|---|---|
| Before | 5.42, 12.35 | 425 | 18.0 |
| **Shared wakes** | 5.06, 10.99 | 251 | 17.6 |
| Answers go back before the steward works | 5.02, 10.85 | 251 | 17.9 |
| Slices of 0.2 ms for the worker | 5.17, 12.75 | 302 | 17.9 |
| Slices of 3 ms for the node | 5.25, 11.62 | 277 | 17.2 |
| Slices of 0.3 ms for the node | 5.22, 10.88 | 251 | 18.1 |
| The worker runs a turn that is due within 0.25 ms | 4.48, 10.63 | 178 | 16.9 |
| Within 0.5 ms | 4.01, 10.83 | 179 | 17.4 |
| That, with slices of 1 ms | 4.13, 10.36 | 167 | 17.2 |
| The benchmark runs its tasks on the generator's thread | 4.48, 8.42 | 127 | |
| That thread also runs the turns | 3.32, 7.11 | 82 | |

**A worker that runs the node** was the untried idea of three entries. A task that finds a turn due goes to the back of its runtime's queue, so that its neighbours' calls join the round, and then runs that turn with no sleep.
We expected it to close the gap. It took a fifth off the p50 and next to nothing off the p99, and it keeps a worker from its other tasks for a whole turn. So it was not kept.

The last two rows change the benchmark, and are no gain of the library's. They show that the generator's own thread costs tasks a quarter of their p99, which a pipeline does not pay.
Without that thread, a worker that runs the node does gain a sixth. A server whose worker reads its own sockets is like that, so the idea is worth a trial on such a benchmark.

A second run tried other rules for the period and the rests. The machine had by then become too slow for the rate, with p50s of 14 to 29 ms, so it shows nothing about them. Shared wakes took its switches from 478,000 to 160,000 a second.

### Whole runs

These are runs of 3 s, in the order of the rows, with the p50 and p99. Bold marks a pass. "Before" is a151bc9e, and "after" is the trials' code on that commit, with only shared wakes on.

| Build | Tasks, 3M | 4M | 5M | Pipeline, 6M | 7M | Waited |
|---|---|---|---|---|---|---|
| Before | 5.3, 12.2 | 6.4, 13.8 | 8.3, 37 | 4.5, 10.8 | 6.1, 17 | 18.9 s |
| After | **4.2, 7.5** | 5.1, 11.1 | 6.7, 28 | **3.9, 8.8** | 4.5, 10.3 | 5.3 s |
| Before | **3.9, 7.0** | 5.2, 11.1 | 6.1, 16 | **3.9, 8.0** | 5.0, 19 | 0.5 s |
| After | **3.9, 7.7** | 4.8, 10.4 | 13, 2,007 | 9.3, 132 | 44, 2,007 | 2.8 s |
| Before | 6.4, 15.8 | 12, 2,007 | 231, 2,007 | 15, 412 | 29, 741 | 7.5 s |
| After | 5.3, 13.3 | 6.9, 48 | 20, 2,007 | 9.7, 76 | 7.5, 222 | 7.1 s |

From the middle of the fourth row on, both builds were far slower. So these runs show neither a gain for tasks nor a loss for the pipeline. The waits of the "after" rows include the trials.

### Single keys

These ran at quarter scale with 2M keys, and only 3 or 4 turns of each rule. A cell has the p50 and p99, and the busy cores.

| Rule | `ycsb-c`, 2M | `ycsb-b`, 1M |
|---|---|---|
| 8d0e52a, in [another sitting](when-reads-leave.md) | 0.41, 1.17, 17.0 | 0.57, 1.06, 16.3 |
| **Now** | 0.55, 1.05, 10.1 | 0.77, 1.23, 11.5 |
| Second reads wait for no other server's answer | 0.66, 1.16, 11.5 | 0.69, 1.14, 12.8 |
| Half the period | 0.52, 0.87, 10.7 | 0.69, 1.08, 11.6 |
| Twice the period | 0.57, 1.11, 10.6 | 0.67, 1.21, 11.1 |
| An eager reader spins | 0.50, 0.88, 13.8 | 0.56, 0.93, 14.6 |
| That, and twice the period | 0.49, 0.85, 14.6 | 0.52, 0.90, 14.3 |
| It spins, and is eager within 3 times the least period | 0.57, 0.93, 14.4 | 0.51, 0.84, 14.1 |

Spinning brings `ycsb-b` level for 3 more cores, but not `ycsb-c`. A hot key there takes two round trips in turn, for its cell and for the floor.

It was not kept. A thread that spins never sleeps, so the library takes it to be [short of CPU](one-thread.md) and gives the node back to its own thread for 10 s.
That also reached the other rules' turns, and may be why `ycsb-b` had 0.77 here and 0.61 before. To keep spinning, that choice must first leave spun time out. Saturation and the Redis port were not tried with it.
