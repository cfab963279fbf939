# Full shape with a lower ceiling, beside 0.5.0 and Valkey

Date: 2027-01-10

**With [the lower ceiling](../design/lookups/a-lower-ceiling.md) the store passes 5M, as 0.5.0 does, and Valkey Cluster passes 3.5M. That is 1.4 times Valkey's rate, and the target is three.** No answer was wrong.

## Method

0.5.0, commit 1edcdfa3 and Valkey ran in turn, three times, in release builds on a 32-vCPU AMD EPYC whose host withheld 32 s in all. That commit has the script, `trial/third`, and times each auction's steps, which 0.5.0 does not.
Runs had 12M keys and equal memory, and lasted 2 s, which is too short for a headline figure. This host was slower than [the one](two-threads-and-narrow-homes-on-loopback.md) on which 0.5.0 passed 6M. Times are in ms.

| Rate | Store | Auctions' p50 | p99 | Updates' p99 | Cores |
|---|---|---|---|---|---|
| 3M | Valkey | 3.1, 3.5, 3.7 | 5.7, 7.3, 7.9 | 20, 21, 23 | 21.9 |
| 3.5M | Valkey | 4.2, 4.6, 5.6 | 7.2, 25, 9.5 | 22, 60, 25 | 22.5 |
| 4M | Valkey | 17, 12, 13 | 86, 30, 81 | 133, 81, 157 | 23.1 |
| | 0.5.0 | 3.5, 3.2, 3.4 | 16.8, 6.1, 5.9 | 37, 30, 31 | 22.9 |
| | New | 3.5, 3.7, 3.8 | 6.2, 6.5, 6.7 | 29, 32, 32 | 23.3 |
| 5M | 0.5.0 | 3.5, 3.9, 3.9 | 6.7, 8.3, 8.3 | 32, 35, 35 | 24.5 |
| | New | 4.3, 4.4, 4.6 | 7.7, 9.2, 9.2 | 35, 37, 38 | 24.1 |
| 6M | 0.5.0 | 4.4, 6.0, 4.6 | 10.2, 16.8, 10.7 | 37, 51, 38 | 26.1 |
| | New | 4.9, 4.9, 5.4 | 10.9, 11.8, 12.1 | 41, 41, 42 | 25.2 |
| | New, with the former ceiling of 5 ms | 6.0, 5.6, 5.6 | 12.9, 15.6, 15.9 | 44, 48, 50 | 24.2 |
| | New, with a look that is timed by when answers have lately come | 4.9, 5.0, 5.3 | 9.7, 12.9, 14.4 | 39, 43, 45 | 25.2 |
| | That, and servers that rest two fifths as long | 5.5, 5.1, 5.3 | 21, 13.3, 14.5 | 50, 45, 46 | 25.5 |
| 7M | 0.5.0 | 6.4, 11.1, 8.6 | 18, 56, 22 | 51, 100, 61 | 27.7 |
| | New | 7.3, 6.0, 7.9 | 78, 26, 55 | 116, 59, 99 | 27.1 |

The ceiling by itself takes a fifth off the p99 at 6M, for one core. The timed look and the shorter rests were not kept.

## Where the time goes at 6M

| Step | Middle auctions | The slowest 2% | The same with the former ceiling |
|---|---|---|---|
| Until the caller submits it | 0.8 | 2.1 | 2.8 |
| Until its round | 0.4 | 1.0 | 1.6 |
| Until its second round | 1.9 | 3.4 | 4.9 |
| Further rounds | 0.1 | 1.0 | 0.5 |
| Until it is answered | 1.6 | 3.2 | 4.0 |
| Until its caller has it | 0.3 | 1.0 | 1.1 |

The limit is [the model](where-full-shape-goes.md), with a p50 of 2.2 and a p99 of 3.0 at 6M on another host.
The slowest auctions' rounds are still nearly twice the period apart, so their nodes are late or wait for answers. They come throughout a run, and not only after its shift. The median node waits for a core for 5% of the time.

| At 6M | Cores in nodes | Servers | Coordinators | Thousands of frames a second to the pool, and between nodes |
|---|---|---|---|---|
| 0.5.0 | 19.7 | 5.4 | 1.0 | 196, 136 |
| New | 18.8 | 5.0 | 1.4 | 172, 134 |

**What stands in the way is work for each key and update, and not frames.** The machine saturates just over 7M, and frames and wakes are under a third of its work. Cleaning made about 500,000 relocations a second beside 720,000 updates, since these pools are small.

## Other shapes, new build only

| Run | Auctions' p50 | p99 | Updates' p99 |
|---|---|---|---|
| 26 + 2, 3M, 1 s | 1.78, 1.79, 1.73 | 3.1, 2.8, 2.8 | 11.1, 9.9, 9.7 |
| 4.17M | 2.0, 2.4, 2.2 | 3.2, 4.2, 3.5 | 10.5, 14.8, 11.8 |
| 10 + 3, 6.25M | 1.25, 1.48, 1.33 | 2.1, 3.4, 2.3 | 10.2, 12.8, 10.6 |
| 10 + 6 on the cloud network, 0.5M, 3 s | 7.9, 7.9 | 46, 42 | 62, 59 |

None keeps 2 ms. The cloud network's figures are [as before](../design/lookups/a-period-that-follows-load.md).
Quarter scale kept 2 ms in six of seven runs on two other hosts, before these and other changes. No older build ran here, so we cannot say whether the host or a change is the cause.
