# Figures of 0.1.0 against Valkey Cluster

> Replaced by [figures-paced-rounds](figures-paced-rounds.md). That has the figures of a later build.

Date: 2027-01-06

These figures were in the manual of release 0.1.0, and describe the code as it was then.
[Performance](../../docs/performance.md) has the current ones.

Unless marked, both sides ran in one sitting on [the machine and commit of the other figures](figures-one-machine.md), against Valkey 9.1.0. No answer
was wrong. Rates are lookups a second, and [benchmark](../../docs/benchmark.md) defines a pass.

```sh
sudo HOTSHARD="$(packaging/build)" tools/bench/figures out headline sides workloads     # about 30 minutes
```

## `auction`

20M keys, 40 s at each rate. Times are in ms. The library's runs are in [performance](figures-one-machine.md#auction).

| Side, on 24 cores | Highest pass | Over Valkey's best, 7M | Aim |
|---|---|---|---|
| Library, in three series | 12.5M, 20M, 17.5M | 1.8, 2.9, **2.5** times | 3: missed |
| Redis port | 10M | **1.4** times | 2: missed |
| Valkey, in the same three series | 7M, 7M, 5M | | |

On the later 6f25d7f, one series gave the library 17.5M and Valkey 6M, or **2.9** times. Valkey failed 7M on a shift's p99 of 2.8.

With its servers on three cores, as the memory servers are, Valkey passed 1.3M. The library's 17.5M is **13** times that, and
the aim is 8. Valkey passed 1.9M there in shorter runs of other workloads, which would make it 9 times.

| Side | Rate | Passes | p50 | p99 | p99.9 | Worst shift's p99 | Updates' p99 | Over 10 ms | Lookups/s for each core |
|---|---|---|---|---|---|---|---|---|---|
| Redis port | 7M | yes | 0.40 | 0.69 | 2.2 | 1.59 | 2.1 | 0.01% | 300k |
| | 8.5M | yes | 0.43 | 0.65 | 0.82 | 0.70 | 2.1 | 0 | 365k |
| | **10M** | yes | 0.46 | 0.71 | 0.95 | 0.70 | 2.2 | 0 | 429k |
| | 11.5M | no | 0.58 | 1.24 | 5.4 | 2.30 | 2.5 | 0.003% | 492k |
| Valkey, series 1 | 5M | yes | 0.37 | 0.75 | 4.8 | 0.76 | 3.7 | 0.002% | 273k |
| | 6M | no | 0.43 | 1.15 | 82 | 40 | 4.6 | 0.5% | 333k |
| | **7M** | yes | 0.42 | 1.38 | 5.7 | 1.71 | 4.4 | 0.004% | 374k |
| | 8M | no | 0.50 | 2.10 | 18 | 3.76 | 4.8 | 0.16% | 420k |
| Series 2 | 5M | yes | 0.34 | 0.56 | 3.3 | 0.56 | 3.4 | 0 | 291k |
| | 6M | yes | 0.36 | 0.71 | 5.2 | 1.00 | 3.8 | 0.02% | 338k |
| | **7M** | yes | 0.42 | 1.01 | 5.3 | 1.12 | 4.4 | 0.04% | 378k |
| | 8M | no | 0.54 | 41 | 102 | 25 | 6.1 | 2.2% | 411k |
| Series 3 | **5M** | yes | 0.38 | 0.77 | 7.0 | 1.86 | 3.9 | 0.04% | 270k |
| | 6M | no | 0.39 | 0.96 | 52 | 3.46 | 4.3 | 0.4% | 325k |
| | 7M | no | 0.49 | 77 | 256 | 1.47 | 8.3 | 1.6% | 361k |
| | 8M | no | 0.53 | 76 | 180 | 18 | 7.6 | 2.7% | 411k |
| Valkey on 3 cores | **1.3M** | yes | 0.23 | 0.70 | 3.5 | 0.71 | 3.7 | 0.003% | 276k |
| | 1.6M | no | 0.26 | 1.19 | 17 | 24 | 4.1 | 0.12% | 320k |
| | 1.9M | no | 0.43 | 799 | 2,007 | 77 | 259 | 10% | 354k |

## Other workloads

10M keys, one run of 3 s at each rate. A cell has the highest rate that passed, and in brackets the next that was tried.
[The journal](valkey.md#the-later-sitting) has every run.

| Workload | Library | Redis port | Valkey, same cores | Valkey on 3 cores |
|---|---|---|---|---|
| `storm` | 10M (12.5M) | 8.5M (10M) | 7M (8.5M) | 1.9M (2.3M) |
| `steady` | 10M (12.5M) | 7M (8.5M) | 7M (8.5M) | 1.9M (2.3M) |
| `ycsb-a` | 1.5M (2M) | 1M (1.5M) | **2M** (3M) | 0.7M (1M) |
| `ycsb-b` | 7M (10M) | 10M (none) | 7M (10M) | 2.8M (4M) |
| `ycsb-c` | 12M (14M) | None of 7M to 20M; p99 3.5 ms at 7M and 10M | 10M (14M) | 4M (5.6M) |

The port's `ycsb-c` passed 7M and 10M in [later runs](../design/writes/operation-gaps.md). Valkey wins on `ycsb-a`, since it overwrites in place and hotshard has to clean. With one key in each request, the library has little
or no lead: a driven node and its generator complete at most about 1.3M such requests a second.

## On an overloaded host

Commit 5717e1c was measured while [the host was overloaded](figures-one-machine.md#on-an-overloaded-host). It then misses all three aims.

| Side, `auction` for 40 s | Passes | Fails | The library or port over Valkey's best |
|---|---|---|---|
| Library | 4M | Every run from 4.2M | **1.6** |
| Redis port | 2.5M, 3.3M | 4.2M to 5.8M | **1.3** |
| Valkey, in two series | 1.25M, 1.7M, 1.9M, 2.5M | 2.1M, 2.5M, and 2.9M to 5M | |
| Valkey on 3 cores | 0.54M | 0.42M, 0.67M, 0.79M, each on a shift | **7.4** |

The other workloads had 10M keys and one run of 3 s at each rate. A cell has the highest pass, and in brackets the next rate. A lower rate often failed.

| Workload | Library | Redis port | Valkey, same cores | Valkey on 3 cores |
|---|---|---|---|---|
| `storm` | 5.25M (6.1M) | 3.5M (4.2M) | 3.5M (none) | 0.8M (none) |
| `steady` | 3.5M (4.4M) | 4.2M (none) | None of 2.1M to 3.5M | 0.67M (0.8M) |
| `ycsb-a` | 0.7M (1.05M) | 0.35M (0.53M) | 0.7M (1.05M) | 0.25M (0.35M) |
| `ycsb-b` | 3.5M (4.9M) | 1.75M (2.45M); 3.5M in another series | 3.5M (4.9M) | 1.4M (none) |
| `ycsb-c` | 4.2M (4.9M) | 4.9M (7M) | 3.5M (4.9M) | 1.4M (2M) |

## Method

| Side | Cores |
|---|---|
| Library | 10 driven nodes with their generators, 10 stewards, 3 memory servers, 1 for the coordinators |
| Redis port | 7 generators, 7 nodes without shards, 6 stewards, 3 memory servers, 1 for the coordinators |
| Valkey | 15 for 12 primaries and their replicas, 9 generators. For YCSB: 12 for 8 primaries, and 12 generators. |
| Valkey on 3 cores | 3 for 3 primaries and their replicas, 3 generators |

- Each side has the best split that was found for it on `auction`.
- The machine's default congestion control is BBR, under which Valkey does far worse. Both sides get Reno and huge pages.
- Each Valkey primary has one replica, and writes are confirmed with `WAIT 1` on connections of their
  own. `TCP_NODELAY` is set on the replicas' sockets, and the limit on updates is not waived.
- Valkey has no I/O threads, since more primaries did better. It has no injected delay; hotshard's
  memory servers have 10 µs.
- The two do not promise the same. `WAIT` does not make Valkey linearizable across a failover.
- The machine shares its host, and a rate can fail minutes before a higher one passes. Differences under about 25% mean little.
