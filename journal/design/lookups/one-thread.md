# A thread that waits runs the node

Date: 2027-01-08

## The problem

With a caller's thread and a node's thread in each of 40 bidders, 32 cores have about 100 busy threads. A batch waits for a core at each hand-off,
and past 6M lookups a second the p99 went to seconds. `Pipeline::drive` did much better, but no default used it, and a caller that drives and is then busy holds other nodes up.

## Options

| Option | Verdict |
|---|---|
| `flush` and `drain` run the node unasked, so that every program gains. | Not built. They promise not to block. They would also call `wake` on the caller's thread, which deadlocks one that holds its lock. |
| `Pending::wait` runs the node. | Not built. Each call would end with a hand-over to another thread, which is the wake-up that was to be saved. |
| A new `Pipeline::wait`, which drives when that is harmless. | Chosen. Its thread has nothing else to do. Programs that use `arm` keep two threads, and must change one call to gain. |

No caller's code runs while it has the engine, except other callers' wakers, and the node's own thread takes over after 2 ms. So a caller that stalls costs the node 2 ms.
One that is often away for over 1 ms, or is niced, is not given the node. A thread in an idle scheduling class is not noticed.

## Measurements

All ran in turn on one machine with 32 AMD EPYC vCPUs, for 3 s at each rate, with `auction` and even memory. No answer was wrong. A cell has p50 and p99 in ms, and cores.
The last column is the time for which vCPUs waited for the host, over one row of each table.

Full shape, 20M keys:

| `--caller` | 4M | 6M | 8M | Waited |
|---|---|---|---|---|
| `arm` (two threads) | 4.9, 12.5, 25.2 | 7.4, 79, 27.4 | 57, 2,007, 30.3 | 0.8 s |
| `drive` | 4.1, 8.8, 24.5 | 4.6, 22, 25.9 | 11, 93, 28.3 | 0.5 s |
| `pipeline`, first rule | 4.3, 11.6, 24.9 | 5.9, 35, 26.8 | 30, 2,007, 29.5 | 11 s |
| The same | 4.0, 8.7, 24.1 | 4.6, 13, 25.7 | 16, 799, 29.2 | 32 s |

Quarter scale on 24 cores, 3M keys:

| `--caller` | 1M | 3M | 5M | Waited |
|---|---|---|---|---|
| `arm` | 1.1, 1.7, 10.7 | 1.4, 2.2, 12.5 | 1.8, 2.9, 15.6 | 11 s |
| The same | 1.1, 1.7, 10.6 | 1.4, 2.2, 12.3 | 1.8, 5.8, 15.4 | 3.1 s |
| `drive` | 0.8, 1.3, 9.3 | 1.0, 1.8, 11.5 | 1.3, 4.9, 12.6 | 0.6 s |
| `pipeline`, first rule | 1.1, 1.6, 10.6 | 1.4, 2.2, 12.5 | 1.8, 3.0, 15.6 | 0.8 s |
| The same | 1.4, 3.2, 10.3 | 2.1, 5.5, 13.4 | 2.7, 16, 16.7 | 32 s |

## Wrong guesses

We expected the gain to come from warm caches. At full shape one thread saves only 3 to 7% of the CPU time, so most of it is in waits for a core.

We expected two threads to win where each has a core. One thread has the lower p50 there too, even at 0.95 of a core.

The first rule began to drive below 0.75 cores for both threads, and gave up at 0.92 or after one bad span. At quarter scale it hardly ever began: rounds fill what time there is,
so two threads take 0.84 cores even at 100,000 lookups a second. At full shape and 8M it gave up too often: the nodes' own threads used 1.6 and 2.7 cores, against 0.9 with `drive`.
The rule now begins below 1.3 cores, since two threads took 1.23 where one took 0.95. It gives up only after three spans with no sleep. That bound comes from one workload.
Where it is wrong the two ways take turns, which costs a hand-over each time.
The new rule was checked only on 2 bidders at 600,000 a second, once: it drove, with a p99 of 1.0 ms against 1.8 for `arm`.

A generator that drives judges an auction as soon as it has read the answers, as one that speaks to Valkey does. That is in the rows for `drive` and `pipeline`, and was not timed alone.
Not tried: a timer in place of the own thread's wake every 2 ms, which is most of 0.4 cores at full shape.
