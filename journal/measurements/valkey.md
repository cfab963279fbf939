# Comparing with Valkey Cluster

Date: 2027-01-05

The aim was 3x Valkey through the library and 2x through the Redis port on the same cores, and 8x with
its servers on three cores. At first all were missed; [the later sitting](#the-later-sitting) met the last. The expectation was that Valkey would be held back by one
`GET` for each key. In fact a pipelined Valkey primary serves about 300,000 lookups/s on a core, and
answers in one round trip where a cold hotshard lookup takes two.

All runs are from 32-vCPU AMD EPYC virtual machines, a fresh one for each sitting. An entry is the rate
in millions of lookups/s and the auctions' p99 in ms. Bold passed; the others failed some limit.
"Over" is a p99 above 500 ms. No answer was wrong.

## Valkey's configuration

`auction`, 20M keys, 3 s runs. The columns are primaries, server cores and generators, then the gather
times of lookups (µs) and of writes (ms). Reno unless it says BBR. In sittings 1 and 2, one row of each
table ran at the same time on separate cores. Sitting 2 was on a busier host.

| Sitting | 23 cores | Gather | Also | Runs |
|---|---|---|---|---|
| 1 | 12, 16, 7 | 50, 1 | BBR | 1: 3.2, 1.5: 3.8, 2: 3.5, 2.5: 9.5, 3: 11, 3.5: 9.7, 4: over |
| 1 | 12, 16, 7 | 50, 1 | | **1: 0.71, 1.5: 0.90, 2: 0.97, 2.5: 1.5, 3: 1.6**, 3.5: 2.2, 4: 3.0 |
| 1 | 12, 16, 7 | 200, 1 | `disable-thp no` | **1: 0.75, 1.5: 0.83, 2: 0.97, 2.5: 1.2, 3: 1.3**, 3.5: 2.5, 4: 2.2 |
| 1 | 12, 16, 7 | 200, 1 | | **1: 0.93, 1.5: 0.87, 2: 1.1, 2.5: 1.6, 3: 1.3, 3.5: 1.8**, 4: 2.2 |
| 1 | 4, 18, 5 | 200, 1 | 4 I/O threads | **1: 0.50, 1.5: 0.78**, 2: 4.7, 2.5: 206, 3 to 4: over |
| 1 | 18, 18, 5 | 200, 1 | | **1: 1.6**, 1.5: 2.9, 2: 78, 2.5 to 4: over |
| 2 | 13, 16, 7 | 400, 3 | | 3.5: 14, 4: 169, 4.5 to 5.5: over |
| 2 | 13, 16, 7 | 400, 3 | `disable-thp no` | 3.5: 30, 4: 3.6, 4.5 to 5.5: over |
| 2 | 12, 15, 8 | 400, 1 | `disable-thp no` | 3.5: 4.0, 4: 59, 4.5 to 5.5: over |
| 2 | 15, 15, 8 | 400, 2 | `disable-thp no` | 3.5: 4.3, 4: over, 4.5: 104, 5 and 5.5: over |
| 3 | 12, 16, 7 | 200, 1 | | 3: 3.4, 3.5: 61, 4 to 5: over |
| 3 | 12, 16, 7 | 200, 1 | huge pages | **3: 1.3, 3.5: 1.5**, 4: 2.4, 4.5: 5.2, 5: over |
| 3 | 13, 16, 7 | 300, 3 | huge pages; chosen | **3: 1.5, 3.5: 1.5**, 4: 2.05, 4.5: 3.0, 5: over |

| Sitting | 3 server cores | Gather | Also | Runs |
|---|---|---|---|---|
| 1 | 3, 3, 2 | 50, 1 | BBR | **0.2: 0.34, 0.3: 0.35, 0.4: 0.36, 0.5: 0.46, 0.6: 0.46, 0.8: 0.68** |
| 1 | 3, 3, 2 | 50, 1 | | **0.2: 0.36, 0.3: 0.42**, 0.4: 2.9, **0.5: 0.42, 0.6: 0.41, 0.8: 0.61** |
| 1 | 2, 3, 2 | 200, 1 | `disable-thp no` | 0.2: 2.4, 0.3: 3.8, **0.4: 0.40, 0.5: 0.41, 0.6: 0.54, 0.8: 1.8** |
| 1 | 3, 3, 2 | 200, 1 | | **0.2: 0.48, 0.3: 0.57, 0.4: 0.62, 0.5: 0.53, 0.6: 0.54, 0.8: 0.80** |
| 1 | 1, 3, 2 | 200, 1 | 2 I/O threads | **0.2: 0.41, 0.3: 0.97, 0.4: 1.2, 0.5: 1.7**, 0.6: over, 0.8: 203 |
| 1 | 3, 3, 1 | 200, 1 | | **0.2: 1.5**, 0.3: 29, **0.4: 0.50, 0.5: 0.56, 0.6: 0.66, 0.8: 0.98** |
| 2 | 3, 3, 2 | 200, 3 | | 1 to 1.8: over |
| 2 | 3, 3, 2 | 200, 3 | `disable-thp no` | 1.4: 41, the rest of 1 to 1.8: over |
| 2 | 3, 3, 3 | 300, 1 | `disable-thp no` | 1 to 1.8: over |
| 2 | 2, 3, 2 | 200, 2 | `disable-thp no` | 1: 62, 1.2 to 1.8: over |
| 3 | 3, 3, 2 | 200, 1 | | **0.8: 1.9**, 1: 91, 1.2: 31, 1.4: over |
| 3 | 3, 3, 2 | 200, 1 | huge pages | 0.8 to 1.4: over |
| 3 | 3, 3, 2 | 200, 3 | huge pages | 0.8: 13, 1 to 1.4: over |

- Reno mattered most on 23 cores, though the one BBR run was also the first on its machine.
- `disable-thp no` alone gives no huge pages where the kernel is set to `madvise`; jemalloc must ask.
  The evidence for them is mixed. The last three rows ran at once and disturbed each other. They were
  kept for the 23-core result and because loading took 69 s instead of 85 s.
- Gathering writes for 3 ms cut the servers' CPU time at 3.5M from 14.0 cores to 12.5.
- The driver used to wrap replicas round onto the primaries' cores. That was fixed before any run here.

## hotshard's split

`auction`, 20M keys, 3 s runs, 23 cores unless said. Nodes + memory servers + generators.

| Commit | Split | Runs |
|---|---|---|
| 32bb7d2 | library 10 + 3 | 3: 5.0, 4: 17, 5: 42, 6 and 7: over |
| 32bb7d2 | library 9 + 5 | 3: 42, 4: 115, 5 to 7: over |
| 32bb7d2 | library 18 of one core + 5 | 3: 22, 4: 136, 5 to 7: over |
| a5d34fc | library 10 + 3 | 2: 2.3, 3: 23, 3.5: 12, 4: 13, 5: 60 |
| d353a0a | library 10 + 3, and a 24th core for the coordinators | **2: 1.7**, 3: 17, 4: 8.3, 5: over |
| d353a0a | library 10 + 2, one core for the coordinators; chosen | **2: 1.3**, 3: 12, 4: 2.7, 5: 14 |
| 32bb7d2 | port 6 + 4 + 6 | 2: 47, 3: 19, 4 and 5: over |
| 32bb7d2 | port 10 of one core + 3 + 10 | 2: 25, 3 to 5: over |
| 32bb7d2 | port 8 + 3 + 4 | 2: 2.1, 3: 247, 4 and 5: over |
| a5d34fc | port 7 + 2 + 7; chosen | **1.5: 1.3**, 2: 3.7, 2.5: 16, 3: 5.6, 3.5: 142 |

The coordinators use half a core. With no core of their own they share the data threads', so the
comparison gives both sides 24.

## YCSB searches

d353a0a, 5M keys, probes of 1 s and then runs of 5 s, in order. Where a p99 under 2 ms failed, the
updates were late.

| | Side | Probes | Runs |
|---|---|---|---|
| a | library | 1.5: 13, 0.75: 19, 0.38: 2.6, **0.19: 0.64**, 0.27: 1.2, 0.22: 0.79, **0.21: 0.65, 0.21: 0.73, 0.22: 0.77** | 0.22: 1.0, 0.21: 1.4, 0.19: 0.93, 0.17: 0.82, 0.14: 0.72, 0.11: 0.73 |
| a | port | 1.5: 5.4, 0.75: 5.8, 0.38: 3.8, 0.19: 2.9, **0.09: 0.66**, 0.13: 1.8, **0.11: 0.79, 0.12: 0.69, 0.13: 0.78, 0.13: 0.79** | 0.13: 1.2, 0.125: 0.96, 0.115: 0.89, 0.10: 1.4, 0.08: 0.77, 0.07: 0.66 |
| a | Valkey | 1.5: 190, **0.75: 0.81**, 1.06: 3.7, 0.89: 1.7, **0.82: 0.99**, 0.85: 1.7, 0.84: 1.3 | 0.82: 1.2, **0.79: 0.92** |
| a | 3 cores | 0.5: 2.9, **0.25: 1.1, 0.35: 1.8, 0.42: 1.8**, 0.46: 3.6, 0.44: 7.2, 0.43: 5.8 | 0.42: 3.9, 0.40: 2.9, **0.37: 2.0** |
| b | library | 4: 18, **2: 1.1**, 2.83: 4.3, **2.38: 0.92, 2.6: 1.0, 2.71: 1.1, 2.77: 0.95** | 2.77: 1.4, 2.66: 3.7, 2.45: 1.5, 2.16: 1.1, 1.81: 1.0, **1.45: 0.81** |
| b | port | 3: 11, **1.5: 1.0, 2.12: 1.1**, 2.52: 4.1, **2.31: 1.1, 2.41: 1.2, 2.46: 1.2** | 2.46: 2.7, 2.36: 2.8, 2.17: 2.4, 1.91: 1.5, 1.6: 1.5, **1.28: 1.1** |
| b | Valkey | 3: 13, **1.5: 0.57, 2.12: 0.83**, 2.52: 16, 2.31: 3.7, 2.21: 7.3, **2.16: 1.8** | **2.16: 1.1** |
| b | 3 cores | **1: 0.54, 1.5: 0.85**, 2.25: 5.3, **1.84: 1.2, 2.03: 1.6**, 2.14: 2.2, 2.08: 12 | 2.03: 37, 1.95: 2.6, 1.79: 5.3, 1.58: 4.4, **1.33: 1.0** |
| c | library | 8: over, **4: 1.0, 5.66: 1.3, 6.73: 1.7**, 7.34: 2.4, 7.03: over, **6.88: 1.7** | **6.88: 2.0** |
| c | port | **4: 0.94, 6: 1.3**, 9: 12, 7.35: 2.3, **6.64: 1.9**, 6.99: 4.0, 6.81: 2.2 | 6.64: 2.6, **6.37: 1.7** |
| c | Valkey | **4: 1.4**, 6: 221, 4.9: 98, 4.43: 12, 4.21: 2.4, **4.1: 1.7** | 4.1: 6.9, 3.94: 11, **3.62: 1.7** |
| c | 3 cores | **1.5: 0.41**, 2.25: 6.9, **1.84: 0.46, 2.03: 0.77, 2.14: 0.46, 2.19: 0.64** | 2.19: 36, 2.1: 2.2, **1.93: 0.86** |

Valkey kept the split that suited `auction`, and here its generators were the limit. Fewer primaries
and more generators would probably raise its figures; that was not tried.

## A sitting that the host spoiled

While these ran, the machine's CPUs waited for the host's for 210 to 550 s a run, against under 7 s
in the runs above. They say nothing about either commit.

| Commit | 2M | 3M |
|---|---|---|
| `baseline`, 5 s | over, 39, 97 | over, 260, over |
| c0970be, 5 s | 70, 264, 35 | over, over, over |
| c0970be, 40 s, 10 + 2 | 92 | |

The wait is known only for a whole command. That last one went on, with latency that suggests the host
had recovered: 3: 3.5 and 4: 5.1, with the updates' p99 at 23 and 83 ms.

## Against `baseline`

`auction` at 3M, 20M keys, 10 + 3, `--memory 20GiB` so that nothing is cleaned, 5 s, alternately.

| Commit | p50 | p99 |
|---|---|---|
| `baseline` | none, 1.21, 1.10 | none, 2.86, **1.92** |
| aae6f11 | 0.80, 0.77, 0.83 | **1.76, 1.74, 1.57** |

The first `baseline` run was the first on its machine, and was cut off at 70 s with no result. With no
cleaning 3M passes for 5 s; with the cleaner at work, on 10 + 2 for 40 s, it does not.

## `storm`, `steady` and `ycsb-a` at aae6f11

5M keys, `--ageing 2`, 3 s runs (5 s for `ycsb-a`). The updates' p99 is in brackets. The port's `storm`
runs waited 96 s for the host's CPUs and are void; the library's waited 14 s.

| Side | `storm` | `steady` |
|---|---|---|
| library | 2: 5.0, 3: 12, 4: 29 (all over) | 2: 3.3 (127), 3: 4.8 (65), 4: 27 (over) |
| port | 1.5 to 3: over | 1.5: 2.7 (134), 2.25: 3.4 (71), 3: 95 (86) |
| Valkey | **3: 1.7**, 4: 6.0, 5: over | **3: 1.1, 4: 1.6**, 5: 3.5 |
| 3 cores | **0.7: 0.94**, 1: 2.6, 1.3: 45 | **0.7: 1.4**, 1: 2.04, 1.3: 179 |

`ycsb-a` through the library gave 0.2: 1.2 and 0.5: 2.1, with the updates' p99 over in both, at 7 to 9
pool verbs for each lookup. The likely cause is writes held back for the cleaner in a small pool, since
updates were never this late without cleaning on a quiet host. It was not profiled.

## The later sitting

d411970 on a Zen 5. [figures-valkey](figures-valkey.md) has `auction`. The other workloads, with 10M keys and 3 s a run; where a p99 under 2 ms
failed, the updates were late.

| | Library | Port | Valkey | 3 cores |
|---|---|---|---|---|
| `storm` | **10: 1.1**, 12.5: 276, 15: 4.5, 17.5: 178 | 7: 6.5, **8.5: 1.8**, 10: 14, 12: 19 | 6: 2.2, **7: 0.99**, 8.5: 22, 10: over | **1.3: 0.61**, **1.6: 0.93**, **1.9: 1.1**, 2.3: over |
| `steady` | **10: 1.6**, 12.5: 3, 15: over, 17.5: over | **7: 0.79**, 8.5: 5.7, 10: 112, 12: over | 6: 2.8, **7: 1.3**, 8.5: 2.5, 10: over | **1.3: 0.71**, **1.6: 1.4**, **1.9: 1.4**, 2.3: over |
| `ycsb-a` | 1: 1.1, **1.5: 0.55**, 2: 1.5, 3: 13 | **1: 0.57**, 1.5: 1.4, 2: 28, 3: over | **1.5: 0.64**, **2: 1.2**, 3: 3.1, 4: 8.8 | **0.5: 0.88**, **0.7: 1.4**, 1: 2.4, 1.4: over |
| `ycsb-b` | **5: 0.4**, **7: 0.52**, 10: 22, 14: over | **3.5: 0.51**, **5: 0.46**, **7: 0.57**, **10: 0.68** | **5: 0.79**, **7: 1.3**, 10: 204, 14: over | **1.4: 0.44**, **2: 0.49**, **2.8: 0.84**, 4: 10 |
| `ycsb-c` | 14: over, 20: over, 28: over, 40: over | 7: 3.5, 10: 3.5, 14: 5.2, 20: 16 | **7: 0.65**, **10: 0.78**, 14: over, 20: over | **2: 0.34**, **2.8: 0.37**, **4: 0.44**, 5.6: 2.7 |

The library's `ycsb-c` ladder began too high, and was run again lower: **5: 0.31, 7: 0.34, 10: 0.38, 12: 0.48**. The port's 3.5 ms on `ycsb-c` did not
come back, and looks like a neighbour on one of its cores ([operation-gaps](../design/writes/operation-gaps.md)).

### Why 3x and 2x are missed

[speed](../design/lookups/speed.md) has the profile. A cold lookup is handled three times, by the asker, the steward and a memory server, and an update about
eight times with its relocation. Valkey handles a lookup twice and an update three times. Our lead comes from fuller frames, no text
protocol, and copies, and it shrinks to 1.4 times on `storm` and `steady`, where copies answer nothing. The port pays for the text
protocol as Valkey does, and gives 7 of its 24 cores to generators.

| Attempt | Library over Valkey | Port over Valkey |
|---|---|---|
| One thread for each node, first cleaner (aae6f11, Zen 3) | 0.67 | 0.5 |
| The same with the later cleaner and prefetching: one node for each bidder | 1.25 or more | |
| Callers drive their nodes, and the second core only stewards ([cores](../design/lookups/cores.md)) | 1.8 to 2.9 | 1.4 |
| All 26 cores as one-core nodes; 12 driven nodes with 8 stewards; longer turns | Each was worse ([cores](../design/lookups/cores.md), [speed](../design/lookups/speed.md), [framing](../design/lookups/framing.md)) | |

What would close the gap:

1. Cores that are not shared. The best series came within 5% of 3 times.
2. UDP between nodes, worth about 11% by arithmetic ([cores](../design/lookups/cores.md)).
3. Fewer relocations. A pool that is half full needs fewer, but the benchmark fixes 60%.
4. For the port, a binary protocol or client-side copies, which would no longer be an unmodified Redis client.

For `ycsb-a` we gave the stewards more of the memory (050c1f8), which took the owned shards from 43% to 78%, and tried five
memory servers. It still fails from 2M on updates: at 5.3 verbs for each pair of requests, cleaning falls behind.

## 975df60 on a busy host

Commit 975df60 was measured while the host ran most cores at 60 to 75% of their speed, and a fault test used eight other cores. Each figure is one run.

| Side | `auction`: highest pass | Lowest failure, with its p99 and the worst shift's | `ycsb-a`: highest pass |
|---|---|---|---|
| Library | 10M, with a p99 of 1.49 | 12.5M: over 1,700 | None of 1M to 3M; updates' p99 63 at 1M |
| Redis port | None of 7M to 11.5M | 7M: 1.12 and 8.4 | None of 1M to 3M; p99 2.04 at 1M |
| Valkey | None of 4M to 8M | 4M: 0.92 and 3.3. At 5M it had 1.46 and 2.2. | 1.5M |
| Valkey on 3 cores | None of 1.3M to 1.9M | 1.3M: 1,270 and 954 | 0.5M |

Valkey missed 5M narrowly, so these show no larger lead than the quiet runs. Timed in turn with d411970, 975df60 has the lower latency on
[`auction`](../design/lookups/speed.md#with-the-cleaners-work-shared) and on [`ycsb-a`](../design/log/cleaning-pace.md#one-steward-did-most-of-a-round).

## f067bfe on an overloaded host

| Side, `auction` for 40 s | Lowest rate tried, with its p99 | Most completed |
|---|---|---|
| Library | 4.5M: 126 | 6.5M |
| Redis port | 2.7M: 1.3, a pass. 3.6M failed on a shift, with 2.6. | 6.3M, the highest tried |
| Valkey | 1.35M: 4.1 | 3.4M, of 3.6M, the highest tried |

Shorter runs followed, each side straight after the other: 5M keys, `--ageing 0`, one run of 2 s at each rate. They are too short and too small for a headline, and the steps between
rates are up to a half. A cell has the highest pass, and in brackets the next rate.

| Workload | Library | Valkey, same cores | Ratio |
|---|---|---|---|
| `auction` | 6M (8M) | 2M (3M, with a p99 of 2.5); on 3 cores 0.7M (1M) | 3.0; 8.6 |
| `storm` | 3M (4.5M) | 3M (4M) | 1.0 |
| `steady` | 4.5M (6M), after failing 3M | 3M (4M) | 1.5 |
| `ycsb-a` | 1M (1.5M) | 1M (1.5M) | 1.0 |
| `ycsb-b` | 4.5M (6M) | 3M (4.5M) | 1.5 |
| `ycsb-c` | 4.5M (6M) | 4.5M (6M) | 1.0 |
