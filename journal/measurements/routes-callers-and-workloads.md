# Routes, callers and the other workloads

Date: 2027-01-08

The [reader](../design/lookups/reader.md) was tuned on `auction` through a pipeline. Its other aims had not been measured. Doing so found four faults, which are fixed. [A later entry](../design/lookups/single-keys-and-plain-calls.md) follows up the two misses.

| Aim | Result |
|---|---|
| `storm`, `clustered`, `heavy-shards` and `tight-memory` are as fast as on 8d0e52a. | They complete 1.36 to 1.73 times as much. Updates are slower, and so was the p99 of `clustered` at 3M. |
| So are the `ycsb` workloads. | **Missed.** `a` and `b` complete more, but `c` about 60%. Every p50 below saturation is 0.17 ms or more longer. |
| The default route completes 90% of what the better one does. | At full shape it did. With 2 servers it had 85 and 91%, and 107% with a new rule. |
| Plain calls and tokio tasks reach three quarters of a pipeline's rate. | **Missed.** Tasks pass 3M where a pipeline passes 6M. Threads passed no rate, and complete 61%. |
| A steward that is paused for 50 ms twice a second spoils under 1% of the auctions. | Met: 0.25 to 0.41%. |

## Method

Two sittings each had a fresh machine with 32 AMD EPYC vCPUs and release builds. Sitting A ran 2085b6ab. Sitting B ran 2c6bcbc7 with the changes of 10ed2ea8 and fd1e1783, and so had newer pacing and the first fix below.
Each rate ran **once, for 3 s**, so differences under a fifth say little. No answer was wrong.

A cell has the rate offered, then the p50 and p99 of auctions and the p99 of updates in ms. Bold marks a pass. Past saturation it has the millions completed.
"Waited" is the time for which the vCPUs waited for the host, over a group of runs.

```sh
hotshard bench WORKLOAD --duration 3 --warm-up 1 --rates ... SHAPE
--nodes 10 --memory-servers 3 --cores 24 --keys 5M --ageing 1         # quarter scale
--nodes 12 --memory-servers 2 --keys 4M --ageing 1                    # 2 servers
--nodes 40 --memory-servers 12 --keys 20M --even-memory --ageing 3    # full shape
```

## Workloads

These ran at quarter scale, each commit with its own benchmark. Groups waited 0.1 to 0.6 s, and `ycsb-c` in B 2.0 s.

| Workload | Commit | Light | Heavier | Too much |
|---|---|---|---|---|
| `storm` | 8d0e52a | **1M**: 0.74, 1.2, 2.4 | 3M: 1.09, 2.10, 3.0 | 5.08 of 8 |
| | A | **1M**: 0.83, 1.3, 4.0 | 3M: 1.04, 2.02, 5.3 | 7.07 |
| `clustered` | 8d0e52a | **1M**: 0.72, 1.3, 2.3 | 3M: 1.04, 2.2, 2.9 | 4.27 of 8 |
| | A | **1M**: 0.82, 1.3, 3.9 | 3M: 1.03, 6.4, 11 | 7.38 |
| `heavy-shards` | 8d0e52a | **1M**: 0.66, 1.1, 2.2 | 3M: 1.21, 3.7, 4.5 | 4.61 of 8 |
| | B | **1M**: 0.98, 1.5, 6.2 | **3M**: 0.86, 1.5, 5.2 | 7.08 |
| `tight-memory` | 8d0e52a | **1M**: 0.78, 1.5, 2.5 | 3M: 1.94, 4.8, 6.1 | 3.93 of 8 |
| | A | **1M**: 0.80, 1.5, 4.5 | 3M: 1.27, 4.0, 9.3 | 5.34 |
| `ycsb-a` | 8d0e52a | **0.3M**: 0.62, 1.2, 2.1 | | 2.60 of 3 |
| | A | **0.3M**: 0.84, 1.3, 5.1 | | Over 2.94. Both failed 70% of the updates. |
| `ycsb-b` | 8d0e52a | **0.1M**: 0.34, 0.8, 1.8 | **1M**: 0.55, 1.0, 2.1 | 4.34 of 8 |
| | A | **0.1M**: 0.56, 1.1, 3.3 | **1M**: 0.73, 1.1, 4.0 | 4.73 |
| `ycsb-c` | 8d0e52a | **0.1M**: 0.30, 0.8 | **2M**: 0.39, 1.2 | 10.36 of 12 |
| | A | **0.1M**: 0.47, 1.0 | **2M**: 0.72, 1.1 | 5.91 |
| | 8d0e52a | **0.1M**: 0.31, 0.8 | **4M**: 0.48, 1.6. 7M: 0.57, 2.1 | |
| | B | **0.1M**: 0.55, 1.2 | **4M**: 0.82, 1.2. 7M: 1.75, 93 | 6.67 of 12 |

Below saturation the reader takes fewer cores: 10 for 15 in `storm` at 1M, and 11 for 20 in `ycsb-c` at 4M. It pays for that in latency, since even a hot key takes two paced rounds.

The profile of `ycsb-c` in an overload is flat, with no function over 9%. Each key has a batch of its own, and we take the cost for cache misses on those.
The node now loads each batch eight jobs ahead, where it loaded the first 256 at once. That was not timed alone.

## Routes

| Shape | Route | Sitting | Below saturation | Completed |
|---|---|---|---|---|
| 2 servers | Table | A | **2M**: 0.81, 1.2, 3.4. 5M: 1.4, 2.9, 6.9 | 6.98 of 9 |
| | Owner | A | 2M: 1.6, 2.6, 5.4. 5M: 1.7, 3.2, 7.0 | 8.58 of 9 |
| | Old rule | A | **2M**: 0.79, 1.1, 3.2. 5M: 1.5, 9.4, 19 | 7.80 of 9 |
| | Table | B | 5M: 28, 2,010, 2,010 (the machine's first run) | 6.76 of 7, 6.09 of 10 |
| | Owner | B | 5M: 2.2, 4.5, 10 | Over 6.86 of 7, 7.80 of 10 |
| | Old rule | B | 5M: 1.6, 6.9, 17 | Over 6.86 of 7, 6.60 of 10 |
| | New rule | B | | 6.73 of 7, 8.31 of 10 |
| | New rule, from 6 keys | B | 5M: 2.3, 4.8, 15 | 6.80 of 7, 7.07 of 10 |
| Full | Table | A | **6M**: 4.2, 8.9, 33 | 7.70 of 10 |
| | Owner | A | 2M: 5.8, 10.5, 22. 6M: 17, 383, 395 | 7.35 of 10 |
| | Table | B | **6M**: 4.0, 8.4, 34. 7M: 5.1, 14.5, 40 | 9.53 of 10 |
| | Old rule | B | **5M**: 3.5, 6.6, 33. **6M**: 3.8, 7.2, 33. 7M: 5.0, 11.6, 38 | 9.71 of 10 |
| | New rule, from 6 keys | B | **6M**: 3.8, 7.3, 33. 7M: 5.0, 315, 2,010 | 8.87 of 10 |

The runs with 2 servers waited 0.2 s in A and 5.4 s in B. Those at full shape waited 2.4 and 3.3 s in B. In A they and the callers below waited 483 s, so they are weak evidence.

**Tables win until the servers are full**, with half the latency at a light load and a quarter of the frames between nodes at full shape. **Owners win after that**, by about a quarter, since a lookup then takes 1.2 verbs and not 1.8.

The old rule asked owners only while no node was late. But full servers make every round late, so only 3 to 6% of the lookups went to owners.
The new rule asks them while they answer twice as fast as the servers, and 44% went there. It still needs 12 keys for each owner in a round. With 6 it did worse in both shapes.

The new rule with 12 keys did not run at full shape. On 8 cores, with 10 bidders and 2 servers, it completed 2.74 and 2.65M of 4M, where tables alone completed 2.56 and 2.54M.

## Callers

| Caller at full shape | Sitting | Below saturation | Completed |
|---|---|---|---|
| Pipeline | A | 4M: 31, 215, 299 (the machine's first run) | 4.24 of 6, 4.33 of 10 |
| Tasks | A | 3M: 6.0, 40, 84. 4.5M: 5.1, 37, 72 | 5.79 of 6, 5.58 of 8 |
| Threads | A | 3M: 5.8, 75, 150. 4.5M: 8.6, 39, 155 | 5.66 of 6, 6.55 of 8 |
| Pipeline | B | **6M**: 3.8, 7.2, 33 | 9.71 of 10 |
| Tasks | B | **3M**: 4.8, 9.9, 35. 4M: 6.4, 14.7, 40. 5M: 9.6, 201, 217 | 4.87 of 10 |
| Threads | B | 3M: 13, 2,010, 2,010. 4M: 7.9, 29, 115 | 5.97 of 10 |
| Tasks on the generator's thread | B | 4M: 4.5, 12.1, 37. 5M: 5.6, 17, 45 | 6.55 of 10 |

Tasks and threads waited 18 s together in B. We guessed that the benchmark's third thread made the gap. Without it (fd1e1783), tasks still complete only 67%, so the benchmark stays as it was.
In a profile of the worker, tokio's own lists of tasks took more time than any function of the library. What is left is to let a runtime's worker [run the node](../design/lookups/one-thread.md), as a pipeline's thread does. That was not tried.

## Pauses

`bids-through-pauses` spoiled 0.25, 0.29 and 0.39% of the bids in sitting B, and 0.37 and 0.41% on 8 quiet cores of another machine.
While other programs took three quarters of that machine's 8 cores, it spoiled 1.3, 1.5, 2.6 and 3.1%.

## What ownership, copies and moves gain

These ran twice each on 8 cores of a shared machine, with debug assertions, 2M keys and 2 servers, on e7a90184's reader. `auction` had 6 bidders and `clustered` 4. The p99s there ranged from 6 to 129 ms with the host.

| Run | p50 at 1.5M | Cores | Verbs for a lookup | Completed |
|---|---|---|---|---|
| `auction` | 1.09, 1.14 | 5.8, 5.9 | 2.33, 2.35 | 1.97, 2.54 of 5 |
| With `--no-copies` | 1.39, 1.27 | 6.0, 5.8 | 2.65, 2.64 | 1.88, 2.39 |
| With `--policy pooled` | 4.08, 4.16 | 6.9, 7.0 | 3.11, 3.19 | 2.26, 1.60 |
| `clustered` | 1.24, 1.17 | 5.2, 5.1 | 2.44, 2.41 | 1.39, 1.58 of 4 |
| With `--policy static` | 2.22, 1.08 | 5.2, 5.1 | 2.40, 2.42 | 1.49, 1.56 |

Ownership saves a quarter of the verbs and a sixth of the CPU time, although hardly any lookup asks an owner: it is the writes that gain. Copies save a ninth of the verbs.
These runs show nothing about moves, since the planner reshaped shards in only one of them.

## Ownership that followed chance

In A, `ycsb-c` at 0.1M had 1,479 reshapes in 3 s, where 8d0e52a had 25. A reader counts one lookup in 31, and the planner took the result for an exact count. So a few samples made a cold shard seem hot.
It now allows for a sample's variance, and B had 8 reshapes. That brought out two faults which the churn had hidden.

- **Beside a full index, copies had no memory.** Their empty places took all of their share. The planner gives values more only once they answer lookups, so they never got it.
  In B, a lookup in `ycsb-c` took 2.0 verbs, against 1.5 to 1.7 in A. Copies now get a 32nd of the budget besides. With 4 bidders at 40,000 lookups a second, their share of the answers went from none to 47%.
- **Hot keys made no heat.** A lookup that a copy answered was not counted, although it reads a cell of the table. The scenario `tight-memory` needs some shard to become owned, and had passed by chance swaps.
  It failed four runs of four. Such lookups now count, and a shard must be twice as hot and beyond chance, where the two margins were added. It then passed six of six, with 11 to 16 shards turned owned.

With both, 4 bidders had 4 reshapes in 3 s at 40,000 and 71 at 1M, against 1,439 and 668 before. The p50 did not improve.
