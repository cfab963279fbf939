# How near the scenarios come to their limits

Date: 2027-01-08

One missed limit fails CI, whose machine is about a third slower than the 32-vCPU Xeon used here. We ranked each figure of about 230 reports by its share of its limit, and traced the worst with `perf`.
Four or six cores in place of CI's eight stood in for a slower machine. All builds are of the dev profile, and versions ran in turn or side by side. Other work changed the cores' speed from one table to the next, so compare only within one.

| Scenario | Figure | Limit | Usual | Worst |
|---|---|---|---|---|
| `bids-through-pauses` | Spoiled share | 1% | 0.3% | 1.01%, excused |
| `silent-owner` | p99 in a pause | 9 ms | 2.2 | 8.5 |
| `node-down` | p99 | 10 ms | 1.7 | 9.2 |
| `repair` | p99 | 10 ms | 5 to 7 | 8.7 |
| `sharer`, `cut-off-sharer` | Longest write | 20 ms | 6.4 | 15.7 |
| `slow-disk` | Recovery | 2 s | 1.5 | 1.53, and later 1.71 on four cores |

`full-pool` fills 199 to 205 MiB where it must fill 192. The many longest requests of 1.8 s are a timer's. `overload-reads` had a cause of its own, and is left out here.

## A silent owner cost 8 ms

After nearly every pause, the node with `--route owner` had batches of 9 ms, and about half of them lacked keys. That route waited four times as long for an owner as the default does. It now waits the same 2 ms.
On four cores, `bids-through-pauses` spoiled 0.34% and 0.39% before, and nothing in four runs after. A benchmark of that route now reads more tables when its owners are overloaded.

## Auctions in `repair`

On six cores, 0.14% of auctions took over 8 ms before the fault. In the 200 ms in which tables were rebuilt it was 1.3 to 1.9%, and beside a pipeline of 1,024 writes on the same node 2.1%.
We first blamed the scheduler, since a memory server at times waited 3 ms behind a node while other cores were idle. But none of these changes to a constant moved the p99 clearly, and none was kept.

| Six cores | Runs | p99, ms | Unchanged |
|---|---|---|---|
| Memory servers never spin | 2 | 9.0 | 7.5 |
| They ask for time slices of 300 µs | 3 | 7.6 | 7.2 |
| The same, and the Redis port for 500 µs | 3 | 8.0 | 7.2 |
| A node yields after a turn of 300 µs | 3 | 7.7 | 7.2 |
| A quarter as many key queues in a turn | 3 | 7.7 | 7.2 |
| Copies at 40% of their rate, and rebuilds at 30% | 3 | 7.3 | 7.2 |
| A connection gets 250 µs of a turn, not 1 ms | 5 | 6.1 | 6.1 |
| The same, and a node's turns end after 400 µs | 5 | 6.3 | 6.1 |

Four cores gave enough late auctions to count. Each group is one series, with 20,000 to 33,000 auctions in each row.

| Series | Change | Over 10 ms | Lacked a key |
|---|---|---|---|
| 1 | None | 164 | 137 |
| | Rebuilds at a quarter of their rate | 87 | 67 |
| | The same, and copies at 40% | 121 | 86 |
| | Every pace makes up for 0.5 ms at most, not 5 | 79 | 76 |
| 2 | None | 245 | 222 |
| | **Sliced repair of tables** | 209 | 142 |
| 3 | None | 561 | 518 |
| | **Half the grace** | 362 | 592 |
| | The same, and 250 µs for a connection | 287 | 540 |
| 4 | None | 1,161 | 1,084 |
| | **Both, as kept** | 717 | 1,245 |

**Sliced repair.** A table's repair had the fault that [its growth](../design/tables/table-growth.md) once had: a long round earned a long burst. Beside lookups it now takes 250 µs of its pace in a round, and at least a quarter.
It keeps the full pace if inserts, room or a drain wait for it. The time short of a replica stayed at about 1 s here, but large tables on a busy steward can take four times as long. That was not measured.

**Half the grace.** Most misses were of 10.0 to 10.3 ms. A pipeline gave a batch up at its caller's very deadline, so `HS.MGET` then always replied just late. It now does so halfway through the time that is set aside for the reply.
The price is that about 15% more batches lack a key on an overloaded node. The shorter turn for a connection might repay that, but we did not measure what it costs deep pipelines.

On eight cores, the worse p99 of each run was 5.4, 5.7, 6.2, 7.6, 8.0 ms before, and 5.5, 5.3, 7.3, 8.4, 7.0 after.
On four, `repair` was late in 5 and 4 runs of 10 in series 2, and in 12 and 11 of 12 in series 4. **So it has little more slack than it had.**

## What is left

- On four cores, 48 other scenarios passed 75 runs of 76, with one to three of these changes. `silent-owner` once had a p99 of 9.6 ms, from one stall of 15 ms that we did not trace.
- Spinning memory servers take 3.4 of the 8 cores in `silent-owner`. With no spinning, its p99.9 on six cores fell from 4.5 to 3.2 ms. A server cannot tell that load from lone callers, who gain by it.
- Another program of a higher priority once held a port's thread up for 10 ms in `sharer`. The runner did not see that as a pause, since it takes others' share of the work over the whole run.
- The runner's discount keeps a batch that was shed at once after a pause. But none of 250,000 auctions in `silent-owner` was refused in under 8 ms, now that nodes with few lookups shed none. So the runner is as it was.

## On a host that withheld the cores

On 2027-01-09 we ran `silent-owner`, `node-down` and `sharer` seven times each on eight cores, as CI does, to trace their outliers. That failed, because the host withheld 4 to 11 s of CPU time from each run, against about 0.1 s in CI.
All 21 were correct. Five passed outright, and the other 16 were late only by the host's pauses. The stall of 15 ms above is still not traced.

Three of the runs of `sharer` were of a copy that also measured while the sharer was well. Its longest write was then 25, 21 and 23 ms, against 27, 25 and 17 while it was paused or dead.
So on that host the figure measured the machine, and no wait for the sharer stood out from it. Without the pauses it was at most 16.4 ms, against a limit of 20.

## Does a write wait for a cut-off sharer?

`cut-off-sharer` once had a write of 33 ms, and 21.8 without the host's pauses. A timer or a retry would show at the same time after each cut. So a copy of it paused 2 ms between hot writes and not 20, and measured each 100 ms apart, over 12 cuts in four runs on six cores.

No such time stood out. In each of the 15 slices after a cut, some run's longest write was under 8 ms. In the two calmest runs, the longest was 11.2 and 14.6 ms before the cuts, and 11.4 and 8.5 after.
Three slices of 60 had over 20 ms after a cut, at 0.3, 0.5 and 0.8 s, and one of 52 did before. The host's pauses explain all but one, of 30 ms, which we did not trace. Nothing was changed for it.
