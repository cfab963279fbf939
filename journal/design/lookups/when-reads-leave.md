# When a reader's frames leave

Date: 2027-01-09

## The problem

Single keys were slower than on 8d0e52a, and [tasks passed half of a pipeline's rate](single-keys-and-plain-calls.md). A change that cut the p99 [had been left out](the-slowest-auctions.md) for a test that failed.
That change is now in, and single keys wait less. **Both aims are still missed:** the `ycsb` p50s are level only for `a` and `b`, and tasks do not reach three quarters.

## The method

Commit 567ebfe6 has each rule behind a letter, and `trials.sh`. Within one run the rules take turns in random order, and each is measured for 0.2 s at a time, 5 to 14 times.
A cell has the medians of the p50 and p99 in ms, and of the busy cores. The machine had 32 AMD EPYC vCPUs, and groups of runs waited 0.2 to 8.5 s for the host.
Quarter scale had 3M keys, and full shape 8M. Differences under 5% show nothing. 8d0e52a ran once for 2 s at each rate, in the same sitting.

## Eager rounds

An *eager* reader wakes for each answer, and sends its next reads once all are in. It is so only while the period is within some multiple of its least, so strain ends it.
All columns but the first two are without the rule that spaces nearly empty rounds 400 µs apart.

| Run | 8d0e52a | Before | Not spaced | Eager within 1.5 | Within 3 |
|---|---|---|---|---|---|
| `ycsb-a`, 0.3M | 0.59, 1.10, 16.1 | 0.94, 1.43, 8.2 | 0.78, 1.27, 9.9 | **0.60, 1.11, 12.2** | 0.61, 1.11, 12.0 |
| `ycsb-b`, 1M | 0.57, 1.06, 16.3 | 0.90, 1.34, 8.4 | 0.82, 1.20, 9.5 | **0.61, 1.00, 11.7** | 0.64, 1.07, 11.9 |
| `ycsb-c`, 0.1M | 0.30, 0.77, 10.0 | 0.54, 1.20, 6.6 | 0.47, 0.90, 7.3 | **0.47, 0.82, 8.4** | 0.49, 0.88, 8.4 |
| 2M | 0.41, 1.17, 17.0 | 0.72, 1.09, 7.0 | 0.72, 1.04, 7.8 | **0.56, 0.98, 10.1** | 0.64, 1.04, 10.7 |
| 5M | 0.53, 1.70, 20.1 | 0.94, 1.74, 11.4 | 1.02, 1.79, 11.4 | **0.79, 1.34, 13.3** | 0.84, 1.44, 13.7 |
| `auction`, 1M | | **0.99, 1.47, 7.2** | 0.76, 1.26, 8.9 | 0.62, 1.12, 10.3 | 0.64, 1.12, 10.2 |
| 4M | | **1.51, 2.41, 11.9** | 1.48, 2.35, 12.0 | 1.34, 2.15, 13.3 | 1.36, 2.16, 13.1 |
| Pool slice, 1M | | **1.47, 2.73** | | 1.50, 2.68 | 1.62, 2.95 |
| Full shape, 2M | | **2.75, 4.95** | | 2.80, 4.91 | 3.18, 5.80 |
| Full shape, 6M | | **4.14, 8.25** | | 4.07, 8.39 | 4.41, 9.15 |

Within 1.5 costs the crowded shapes nothing, and within 3 costs them a tenth. Commit b0b21f97 applied it to all lookups, which was one rule with no exception.
But bidders need the 3 cores that it took at 1M. So the bold cells are the product's: single keys are eager and not spaced, and batches are paced as before.
Eager batches at 4M gained a ninth of the p99 for 1.4 cores. To allow them only in rounds that are not nearly empty was not tried.

The updates' p99 stays at 5 ms, where 8d0e52a has 2. Saturation was not measured again, and an earlier eager trial completed less there.

**On a host that withholds half of the CPU time, it gains nothing.** Its stalls count as strain, so the period grows although frames are not the cause. These are p50s of three runs in turn, with 3 bidders on 8 such cores:

| Run | 8d0e52a | Before | Eager |
|---|---|---|---|
| `ycsb-a`, 0.1M | 0.29, 0.28, 2.33 | 0.83, 1.27, 1.44 | 0.30, 0.29, 1.76 |
| `ycsb-b`, 0.3M | 1.68, 0.21, 1.23 | 1.81, 1.60, 1.74 | 1.66, 1.57, 1.34 |
| `ycsb-c`, 30,000 | 0.26, 0.58, 0.55 | 1.81, 2.38, 2.53 | 2.48, 2.72, 3.63 |
| `ycsb-c`, 0.6M | 0.19, 0.18, 0.47 | 1.50, 1.50, 1.88 | 1.41, 1.55, 1.71 |

The third row was worse in each turn. Where the rules took turns within a run there, it had 2.36 before, 2.32 when eager within 1.25, and 1.15 when always eager.

## Lookups first

| Run | Before | The reader's frames leave before the steward works | And the steward's verbs wait for the next round |
|---|---|---|---|
| Quarter scale, 4M | 1.51, 2.41, 11.9 | 1.30, 2.09, 12.2 | **1.26, 2.05, 11.7** |
| Pool slice, 1M | 1.47, 2.73, 15.2 | 1.47, 2.62, 14.6 | **1.40, 2.43, 14.9** |
| Full shape, 2M | 2.75, 4.95, 21.3 | | **2.63, 4.65, 21.7** |
| Full shape, 6M | 4.14, 8.25, 25.0 | 4.27, 8.04, 24.5 | **4.09, 7.96, 24.9** |

The updates' p99 moved by -10 to +4%. On the starved host the auctions gained nothing, and the updates' p99 went from 11 to 15 ms. This and eager rounds were not timed together on a quiet host.

**It had not caused the test's failure.** `prompt_readers_are_never_shut_out` counts over a whole simulated run, and each run ends with the loss of every node.
A recovery then raises the floor with no grace, as it should. In the run that was traced, one node got the map 0.7 ms after the others, and was passed. The move had shut nobody out.
The count occurs in 3 of 600 seeds with the change, and in 4 of 3,000 without. The test is unchanged and passes, but about one in fifty changes of timing will fail it until its count leaves recoveries out.

With eager batches, one run of `sabotage::chunks_since_move` had an id refused with no excuse, amid a hundred moves. That was not traced. It did not occur in 80 seeds of that plan with the final rule.

## Tasks

| Full shape, 4M | p50, p99 |
|---|---|
| Before | 6.50, 13.1 |
| **Lookups first** | 6.04, 11.7 |
| The node hands answers back before it begins a round | 7.60, 15.2 |
| Short slices for the worker | 6.20, 14.3 |
| All three | 6.39, 12.1 |

We expected early answers to gain most, and they lost. Tasks at 4M take the 25 cores that a pipeline takes at 6M, and five times its switches of threads.
A quarter of the worker's time is copying, over half of that in tokio as it stores tasks. No function of the library has over 5%.

Shared wakes ran again in commit 7e80cc32, three times in turn on the starved host. They cut the tasks' switches by 2 to 23%, with p99s of 21, 9 and 10 against 26, 26 and 24, but saved no CPU time and did nothing for threads.
The host's share changed from run to run, so they need a quiet trial and are not in the product. To let a runtime's worker run the node is still untried.
