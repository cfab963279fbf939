# How often the scenarios pass

Date: 2027-01-09

The scenarios had failed CI three times in a row. We ran them as CI does: a dev build, folders in memory and `--excuse-pauses`. They had eight cores of a 32-vCPU EPYC VM whose other cores built and tested all the time, or four of those to stand in for a slower machine.
No limit, step, load or seed changed.
The runs were of five builds, from before the day's fixes to after most of them. No history was wrong.

| Scenario | Passed on eight cores | Of those, excused | Passed on four | The worst figure without the host's pauses, on eight and on four | Limit | Marked |
|---|---|---|---|---|---|---|
| `overload-and-double-failure` | 36 of 36 | 0 | 8 of 8 | No `UNKNOWN` | 0 | No |
| `server-down` | 32 of 32 | 2 | 8 of 8 | p99 4.5 and 9.2 ms | 10 | No |
| `node-down` | 6 of 6 | 0 | 4 of 4 | p99 4.6 and 4.1 ms | 10 | No |
| `repair` | 9 of 9 | 1 | | p99 9.5 ms | 10 | [Yes](../bugs/overload/auctions-late-in-a-repair.md) |
| `sharer` | 7 of 7 | 1 | 1 of 1 | Hot write 10.8 and 10.0 ms | 20 | [Yes](../bugs/overload/late-on-crowded-cores.md) |
| `cut-off-sharer` | 6 of 6 | 1 | 2 of 2 | Hot write 10.2 and 11.0 ms | 20 | Yes |
| `silent-owner` | 6 of 6 | 2 | 2 of 2 | p99 3.6 and 4.3 ms | 9 | Yes |
| `slow-node` | 6 of 6 | 0 | **6 of 8** | Late keys 0 and 1.4% | 1 | Yes |
| `slow-server` | 6 of 6 | 0 | **6 of 8** | Late keys 0.01 and 2.6% | 1 | Yes |
| `overload-and-losses` | 3 of 3 | 0 | **7 of 8** | Longest request 1.78 and 2.09 s | 2 | Yes |
| `bids-through-pauses` | 4 of 4 | 0 | **6 of 7** | Spoiled 0.1 and 3.4% | 1 | No |
| `slow-disk` | | | 16 of 16 | Recovery 1.74 s | 2 | No |
| `ledger` | 6 of 6 | 0 | 6 of 6 | | | No |

The one failure of `bids-through-pauses` came while we ran the simulator's tests on its cores, which did 42% of the work there.
Every other short scenario passed on four cores, at least once before the fixes and once after most of them. `full-pool` filled 199 to 204 MiB in the runs that we looked at, and must fill 192. `repair` was short of a replica for up to 1.59 s of 2.

No short scenario failed on eight cores, so we do not know which one failed in CI. `repair` has by far the least slack, and two more runs of it under `perf` had 9.1 and 9.8 ms.
The marks of `repair`, `sharer`, `cut-off-sharer` and `silent-owner` rest on the misses of earlier runs.

A cut between a steward and a node without shards, which once got one of them evicted, gave no eviction and no error in three runs on real processes. The longest put took 0.17 s.
