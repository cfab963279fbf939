# The figures of release 0.6.0

Date: 2027-01-10

**0.6.0 passes 6M at full shape, as 0.5.0 does, and Valkey Cluster passes 3.5M. So this release is no faster on the main job.** No answer was wrong, and no update had an unknown outcome.
Commit `e3b1c49c` ran in turn with 0.5.0 (`bd8873d4`) and Valkey 9.1.0, in one sitting on 32 virtual CPUs of an AMD EPYC. [Performance](../../docs/performance.md#method) has the settings. Times are in ms. Nothing was run again.

| Aim | Result |
|---|---|
| 25M, which is 8.3M at full shape | **Missed:** 6M passed two runs of three. 7M passed its only run of 40 s. |
| Three times Valkey | **Missed:** 1.7 times at full shape, and 1.25 at quarter scale. |
| 2 ms at full shape | **Missed:** even 0.1M has a p99 of 2.7. |
| Quarter scale passes 6.25M. | **Not shown:** one run of two passed. 5M passed all three. |
| The pool slice passes 4.17M. | **Missed:** the p99 is 3.33. It passes 2M, but not with encryption. |
| After a kill, nothing fails at 80% of the passing rate. | **Not run at that rate.** At 93%, 188,261 auctions failed. |

## What weakens these figures

- **Two things are worse than in 0.5.0.** At quarter scale and 5M the store uses 13.3 cores against 11.2, and its updates' p99 is 7.2 against 5.7. At full shape and 6M the median p50 is 4.13 against 3.63, for the same cores.
- **The short runs were offered too much.** Their rates followed the highest rate that had passed most of its runs, and my rule let the single pass of 7M count. So the Redis port, tokio tasks and encrypted links failed every rate that they were offered, and we do not know what they pass. 0.4.0's port [passed 6M](figures-release-4-last.md), and no older build ran beside this one, so a regression is not ruled out.
- **The ratios are coarse.** hotshard's rates were 1M or more apart, and Valkey's 0.5M. At quarter scale, 0.5.0 was offered only 5M.
- **Valkey stalled for about half a second in two runs**, one at each shape, on a quiet host. We did not trace that. Each failed its run. The one at full shape also lowered the next round's rates, so Valkey ran 4M there only once, and missed narrowly. Had it passed 4M, the ratio would be 1.5.
- **The host disturbed the first version's runs**, and somewhat the first round of 0.6.0, which has its one miss at 6M.
- **Both releases are trained on the workload that they are measured with**, each by its own `packaging/build`. Valkey is conda-forge's build, and the first version is a plain one.

## Every run

Runs are in order within each table. By a rule set beforehand, a store ran two neighbouring rates on one fresh cluster. They rose by a step after a round in which both passed, and fell after one in which both failed.
"Withheld" is the seconds for which the machine's CPUs, summed, waited for the host, over a cluster's set-up and all of its rates. Verbs and frames are for each lookup. A failed request counts as at least 2007 ms.

### Full shape

These had 20M keys and lasted 40 s, with limits of 10 and 50 ms. Live data was 60% of the pool, and the cleaner was at work. No request failed.

| Run | Round | Rate | Passed | % completed | p50 | p99 | p99.9 | After a shift | p99 of updates | % over 10 ms | Cores | Lookups a core | Verbs | Pool frames | Peer frames | Busiest | Moves | Withheld |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 1 | 5M | Yes | 100.0 | 3.66 | 6.72 | 10.5 | 7.01 | 31.2 | 0.1 | 22.6 | 221k | 2.21 | 0.0446 | 0.0349 | 1.1 | 0 | 18.4 |
| 0.6.0 | 1 | 6M | No | 100.0 | 4.42 | 9.41 | 15.3 | 11.5 | 36.4 | 0.7 | 23.4 | 256k | 2.19 | 0.0315 | 0.0236 | 1.15 | 0 |  |
| 0.5.0 | 1 | 5M | Yes | 100.0 | 3.21 | 5.66 | 7.97 | 7.01 | 29.4 | 0.0 | 22.5 | 222k | 2.21 | 0.0557 | 0.03 | 1.11 | 31 | 4.2 |
| 0.5.0 | 1 | 6M | Yes | 100.0 | 3.76 | 7.13 | 10.3 | 7.62 | 31.9 | 0.1 | 23.6 | 255k | 2.19 | 0.0391 | 0.0233 | 1.12 | 57 |  |
| Valkey | 1 | 3M | Yes | 100.0 | 2.5 | 4.8 | 6.72 | 5.09 | 18.9 | 0.0 | 21.6 | 139k |  |  |  |  |  | 4.3 |
| Valkey | 1 | 3.5M | Yes | 100.0 | 4.03 | 9.28 | 22.1 | 7.93 | 21.9 | 0.8 | 22.4 | 156k |  |  |  |  |  |  |
| 0.6.0 | 2 | 5M | Yes | 100.0 | 3.46 | 6.24 | 8.77 | 7.58 | 29.7 | 0.1 | 22.5 | 222k | 2.22 | 0.0476 | 0.0381 | 1.11 | 0 | 1.9 |
| 0.6.0 | 2 | 6M | Yes | 100.0 | 4.13 | 7.39 | 10.2 | 7.58 | 34.3 | 0.1 | 23.3 | 258k | 2.19 | 0.0339 | 0.0254 | 1.15 | 0 |  |
| 0.5.0 | 2 | 6M | Yes | 100.0 | 3.52 | 6.72 | 10.2 | 7.49 | 31.4 | 0.1 | 23 | 260k | 2.18 | 0.0422 | 0.024 | 1.13 | 54 | 1.5 |
| 0.5.0 | 2 | 7M | No | 100.0 | 4.61 | 10.5 | 17.3 | 12.4 | 36.9 | 1.3 | 25.2 | 278k | 2.17 | 0.0296 | 0.0194 | 1.18 | 37 |  |
| Valkey | 2 | 3.5M | No | 100.0 | 3.97 | 350 | 518 | 528 | 35.1 | 10.7 | 22.4 | 156k |  |  |  |  |  | 2.1 |
| Valkey | 2 | 4M | No | 100.0 | 4.58 | 9.92 | 13.9 | 11.4 | 23.3 | 0.9 | 22.5 | 178k |  |  |  |  |  |  |
| 0.6.0 | 3 | 6M | Yes | 100.0 | 3.65 | 6.66 | 9.41 | 7.01 | 31.5 | 0.1 | 23.2 | 259k | 2.2 | 0.0384 | 0.0307 | 1.12 | 0 | 1.3 |
| 0.6.0 | 3 | 7M | Yes | 100.0 | 4.64 | 8.89 | 14.7 | 9.21 | 37.4 | 0.5 | 24.4 | 286k | 2.18 | 0.0265 | 0.0195 | 1.23 | 0 |  |
| 0.5.0 | 3 | 6M | No | 100.0 | 3.63 | 10 | 16.1 | 15.4 | 33 | 1.0 | 23.5 | 256k | 2.18 | 0.0412 | 0.0235 | 1.16 | 47 | 1.4 |
| 0.5.0 | 3 | 7M | Yes | 100.0 | 3.89 | 7.62 | 10.3 | 8.19 | 33 | 0.1 | 23.9 | 292k | 2.17 | 0.0338 | 0.0199 | 1.11 | 24 |  |
| Valkey | 3 | 3M | Yes | 100.0 | 2.37 | 4.42 | 6.21 | 4.61 | 18.4 | 0.0 | 21.1 | 142k |  |  |  |  |  | 0.9 |
| Valkey | 3 | 3.5M | Yes | 100.0 | 3.18 | 5.95 | 7.84 | 7.26 | 20.2 | 0.0 | 21.4 | 163k |  |  |  |  |  |  |

### Quarter scale

These were the same, with limits of 2 and 10 ms. No request failed.

| Run | Round | Rate | Passed | % completed | p50 | p99 | p99.9 | After a shift | p99 of updates | % over 10 ms | Cores | Lookups a core | Verbs | Pool frames | Peer frames | Busiest | Moves | Withheld |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 1 | 4M | Yes | 100.0 | 0.811 | 1.25 | 1.51 | 1.28 | 6.75 | 0.0 | 12.4 | 323k | 2.14 | 0.0267 | 0.0108 | 1.05 | 0 | 0.4 |
| 0.6.0 | 1 | 5M | Yes | 100.0 | 0.839 | 1.36 | 2.72 | 1.36 | 7.26 | 0.0 | 13.4 | 372k | 2.14 | 0.022 | 0.00875 | 1.07 | 0 |  |
| 0.5.0 | 1 | 5M | No | 100.0 | 0.927 | 1.7 | 32.6 | 2.78 | 6.14 | 0.2 | 11.3 | 441k | 2.15 | 0.0265 | 0.0129 | 1.04 | 0 | 0.2 |
| Valkey | 1 | 3.5M | Yes | 100.0 | 0.839 | 1.58 | 42.5 | 1.7 | 4.48 | 0.2 | 18.8 | 187k |  |  |  |  |  | 0.5 |
| Valkey | 1 | 4M | No | 100.0 | 0.927 | 436 | 627 | 2.17 | 4.86 | 3.5 | 19.6 | 205k |  |  |  |  |  |  |
| 0.6.0 | 2 | 5M | Yes | 100.0 | 0.835 | 1.37 | 2.17 | 1.38 | 7.17 | 0.0 | 13.2 | 380k | 2.13 | 0.0218 | 0.00877 | 1.06 | 35 | 0.4 |
| 0.6.0 | 2 | 6.25M | No | 100.0 | 0.915 | 1.77 | 5.15 | 3.01 | 8.32 | 0.1 | 14.1 | 444k | 2.12 | 0.017 | 0.00694 | 1.06 | 0 |  |
| 0.5.0 | 2 | 5M | Yes | 100.0 | 0.831 | 1.37 | 1.72 | 1.48 | 4.96 | 0.0 | 10.9 | 460k | 2.15 | 0.0279 | 0.0145 | 1.01 | 0 | 0.2 |
| Valkey | 2 | 3.5M | Yes | 100.0 | 0.771 | 1.34 | 2.42 | 1.35 | 4.25 | 0.0 | 18.4 | 190k |  |  |  |  |  | 0.4 |
| Valkey | 2 | 4M | Yes | 100.0 | 0.851 | 1.5 | 2 | 1.56 | 4.42 | 0.0 | 18.7 | 214k |  |  |  |  |  |  |
| 0.6.0 | 3 | 5M | Yes | 100.0 | 0.823 | 1.33 | 1.66 | 1.33 | 7.1 | 0.0 | 13.3 | 377k | 2.13 | 0.022 | 0.0089 | 1.04 | 35 | 0.4 |
| 0.6.0 | 3 | 6.25M | Yes | 100.0 | 0.943 | 1.65 | 2.99 | 1.48 | 8.38 | 0.0 | 14.4 | 435k | 2.12 | 0.0168 | 0.00696 | 1.08 | 0 |  |
| 0.5.0 | 3 | 5M | Yes | 100.0 | 0.899 | 1.56 | 1.93 | 1.63 | 5.66 | 0.0 | 11.2 | 447k | 2.15 | 0.0271 | 0.0133 | 1.04 | 0 | 0.2 |
| Valkey | 3 | 4M | Yes | 100.0 | 0.859 | 1.5 | 2 | 1.54 | 4.48 | 0.0 | 18.6 | 215k |  |  |  |  |  | 0.4 |
| Valkey | 3 | 4.5M | No | 100.0 | 1.01 | 1.9 | 4.42 | 2.1 | 4.93 | 0.0 | 19.3 | 233k |  |  |  |  |  |  |

### Short runs

These are of `auction` at full shape with 20M keys, unless the name says otherwise. The slice has 26 bidders, 2 memory servers and 4M keys. It and the light load are judged by 2 and 10 ms.
The first version is `05a5496`, with its own default for the nodes' memory. The cleaner freed nothing in its run at 0.5M, or in the light load up to 0.3M.

| Run | Seconds | Rate | Passed | % completed | p50 | p99 | p99.9 | After a shift | p99 of updates | % over 10 ms | Cores | Lookups a core | Verbs | Pool frames | Peer frames | Busiest | Moves | Withheld |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| First version | 10 | 0.1M | No | 100.0 | 1.97 | 25.6 | 39.9 | 6.11 | 24.7 | 7.7 | 19 | 5.28k | 4.36 | 1.81 | 1.65 | 1.15 | 76 | 83.8 |
| First version | 10 | 0.5M | No | 100.0 | 8.38 | 24.1 | 32.8 | 26.8 | 21.2 | 34.7 | 27 | 18.4k | 1.26 | 0.747 | 1.1 | 1.06 | 19 |  |
| While sampled | 20 | 7M | Yes | 100.0 | 4.45 | 9.34 | 15.2 | 9.47 | 36.9 | 0.7 | 23.8 | 294k | 2.17 | 0.0275 | 0.0205 | 1.26 | 0 | 0.7 |
| Plain build | 11 | 7M | No | 100.0 | 4.7 | 10.2 | 16.6 | 9.41 | 40.2 | 1.1 | 25 | 280k | 2.17 | 0.0267 | 0.0205 | 1.15 | 0 | 0.2 |
| Encrypted | 12 | 7M | No | 100.0 | 9.66 | 24.1 | 32.8 | 26 | 54.5 | 46.6 | 26.1 | 269k | 2.14 | 0.0172 | 0.0202 | 1.14 | 0 | 0.3 |
| Slice | 12 | 2M | Yes | 100.0 | 1.14 | 1.77 | 2.16 | 1.74 | 7.17 | 0.0 | 13.8 | 145k | 2.29 | 0.0615 | 0.112 | 1.1 | 0 | 0.3 |
| Slice | 12 | 4.17M | No | 100.0 | 1.85 | 3.33 | 7.71 | 2.99 | 11.1 | 0.0 | 14.7 | 284k | 2.2 | 0.0189 | 0.0574 | 1.14 | 0 |  |
| Slice, encrypted | 12 | 2M | No | 100.0 | 1.7 | 2.62 | 3.07 | 2.69 | 9.21 | 0.0 | 12.8 | 157k | 2.26 | 0.0429 | 0.105 | 1.1 | 0 | 0.3 |
| Slice, encrypted | 12 | 4.17M | No | 99.8 | 32 | 295 | 2007 | 168 | 729 | 78.5 | 14.5 | 287k | 2.01 | 0.011 | 0.0297 | 1.3 | 0 |  |
| Redis port | 11 | 7M | No | 89.3 | 672 | 2327 | 2458 | 1368 | 281 | 99.9 | 28.4 | 220k | 2.17 | 0.00709 | 0.00765 | 1.27 | 0 | 0.7 |
| Redis port | 11 | 8M | No | 72.7 | 2032 | 3817 | 4080 | 3965 | 2007 | 100.0 | 28.8 | 202k | 2.22 | 0.00735 | 0.00715 | 1.28 | 0 |  |
| Tokio tasks | 11 | 5M | No | 100.0 | 5.73 | 14 | 26.6 | 12.7 | 41.5 | 3.6 | 25.9 | 193k | 2.17 | 0.0352 | 0.0267 | 1.35 | 0 | 0.8 |
| Tokio tasks | 11 | 6M | No | 99.8 | 7.87 | 61.4 | 2007 | 55.6 | 91.6 | 29.6 | 28 | 214k | 2.18 | 0.0232 | 0.021 | 1.44 | 0 |  |
| Tokio tasks | 11 | 7M | No | 94.4 | 24.2 | 2007 | 2007 | 2007 | 2007 | 84.9 | 29.5 | 224k | 2.18 | 0.0126 | 0.0168 | 1.21 | 0 |  |
| `storm` | 12 | 6M | Yes | 100.0 | 3.71 | 7.13 | 11.2 | 7.01 | 38.4 | 0.2 | 23.3 | 258k | 2.31 | 0.0387 | 0.0312 | 1.16 | 0 | 0.3 |
| `storm` | 12 | 7M | Yes | 100.0 | 4.64 | 9.92 | 25.9 | 8.83 | 45.3 | 1.0 | 24.5 | 286k | 2.3 | 0.0277 | 0.0213 | 1.17 | 0 |  |
| The kill | 16 | 5.6M | No | 97.0 | 4.64 | 2007 | 2007 | 2007 | 171 | 16.1 | 23.7 | 224k | 2.31 | 0.0394 | 0.029 | 1.24 | 0 | 0.2 |
| Light load | 13 | 0.1M | No | 100.0 | 1.7 | 2.7 | 3.15 | 2.72 | 7.07 | 0.0 | 12.8 | 7.86k | 4.97 | 1.63 | 0.411 | 1.23 | 0 | 1.0 |
| Light load | 13 | 0.3M | No | 100.0 | 1.57 | 2.7 | 6.14 | 2.67 | 7.81 | 0.0 | 17 | 17.7k | 3.67 | 0.905 | 0.301 | 1.15 | 0 |  |
| Light load | 13 | 1M | No | 100.0 | 1.93 | 3.26 | 4.32 | 3.39 | 12.4 | 0.0 | 20.3 | 49.1k | 2.78 | 0.363 | 0.2 | 1.11 | 0 |  |

| Run in which requests failed | Auctions | Updates |
|---|---|---|
| Slice, encrypted, 4.17M | 12,385 | 12,636 |
| Redis port, 8M | 344,252 | 825,806 |
| Tokio tasks, 6M | 4,283 | 0 |
| Tokio tasks, 7M | 216,821 | 161,059 |
| The kill | 188,261 | 0 |

The kill came 2 s into its run, and the repair restored 2.4 GB within 6.2 s of it. In the first 2 s, 1,236 auctions were late or failed. In the next 4.2 s, 213,631 were.
So the repair cost more than the kill. 0.4.0 [lost none after the first 2 s](figures-release-4-last.md#the-kills), but at 4M and with a repair that took twice as long.

Before the sitting, a trial of the set-up ran the model and the first version on a machine whose host withheld 127 s in 94 s. The model then kept 10 ms only at 6M.
The first version's p99 was 34 at 0.1M and 29 at 0.5M with 4M keys, and 4.9 in a run of 4 s at 0.1M with 20M keys. So a quiet host may let it pass 0.1M.

## Where the time goes

This is the run "While sampled", at 7M for 20 s, [counted as before](where-the-time-goes.md#how-it-was-counted). It is not the full size: a "machine" is a process, and the network is loopback.

| Against the limit | |
|---|---|
| Time that its 140M lookups took | 20.1 s |
| Least time for them, at the model's 12M a second | 11.7 s |
| Cores used, of 32 | 23.8: 17.5 in bidders, 5.1 in memory servers and 1.1 in coordinators |
| Cores that the host took | 0.01 |

| Seconds until | Half of the bidders had finished | 90% | The last |
|---|---|---|---|
| Joining | 1.45 | 1.45 | 1.45 |
| Loading | 6.30 | 6.40 | 6.42 |
| Overwriting to start the cleaner, summed over 42 rounds | 7.82 | 8.09 | 8.35 |
| The run | 20.11 | 20.11 | 20.12 |
| From the first shift until 500 ms within the limit began | 0 | 0.3 | 4.7 |
| From the second | 0 | 0.7 | 1.2 |

| Latency | All requests | Half of the bidders kept | 90% | All |
|---|---|---|---|---|
| Auctions' p50 | 4.45 | 4.54 | 4.83 | 5.44 |
| Auctions' p99 | 9.34 | 8.89 | 9.92 | 11.5 |
| Updates' p50 | 21.0 | 21.1 | 21.5 | 22.3 |
| Updates' p99 | 36.9 | 37.1 | 38.1 | 39.2 |

| Percent of a thread's time | Computing | Kernel | Disk | Waiting for a core | Asleep |
|---|---|---|---|---|---|
| A bidder's calling thread | 27 | 15 | 0 | 15 | 43 |
| A bidder's node thread | 1 | 1 | 0 | 1 | 97 |
| A memory server | 14 | 28 | 0 | 15 | 42 |
| A coordinator's Raft thread | 6 | 7 | 0 | 16 | 72 |
| A coordinator's disk thread | 3 | 3 | 4 | 6 | 84 |
| A bidder's loading thread, until 90% had loaded | 29 | 25 | 0 | 25 | 21 |

| Percent of CPU time | Computing | Sending | Receiving | Polling and waking | Other |
|---|---|---|---|---|---|
| Bidders | 63 | 24 | 7 | 4 | 2 |
| Memory servers | 34 | 47 | 12 | 4 | 3 |

Calling threads and memory servers slept mostly in timed rests between rounds.

**Why the last were last.** The three slowest bidders shared the same two cores, and queued for them half as long again as the median bidder.
Of the slowest 1% of auctions, the worst tenth of the bidders had 26%, and the worst tenth of the time 34%. The 2 s after shifts had 21%, which is their share.
Over steps of 100 ms, the p99's correlation is 0.43 with hedged reads, 0.39 with queues for cores and 0.23 with cleaning. No trial has confirmed a cause.

**The limit** is [the model](roofline.md), in trials of 2 s in the same sitting. It has no recovery, leases, deadlines or shifts.

| Rate | Period | p50 | p99 | p99 of updates |
|---|---|---|---|---|
| 6M | 0.6 | 1.38 | 1.88 | 9.3 |
| 9M | 1 | 2.24 | 2.98 | 10.8 |
| 12M | 1 | 2.26 | 3.54 | 13.0 |
| 12M | 2 | 4.36 | 5.86 | 15.5 |
| 14M | 1 | 2.42 | 100 or more | 100 or more |
| 16M | 2 | 5.28 | 100 or more | 100 or more |

The store passes half of the model's rate. **What stands in the way is the work for each key**: at 7M, computing is 63% of the bidders' CPU time. Eight cores are idle while six of the bidders' threads queue for the two that each is bound to.

## Other callers at lower rates

The single runs of the port, tokio and encrypted links all failed, so a second sitting looked for the rates that they pass. It had the same commits in plain builds, at full shape, with 12M keys and runs of 6 s. No answer was wrong.
The CPUs waited 12 s for the host in the first round of 0.6.0, 3 s in that of 0.5.0, and under 1 s in the others. Time ran out before the third round of tokio.

| Run | Rate | Passed | p50 | p99 | After a shift | p99 of updates | Cores used |
|---|---|---|---|---|---|---|---|
| A pipeline | 5M | 3 of 3 | 3.84, 3.36, 3.57 | 8.06, 6.46, 7.04 | 7.42, 6.59, 7.46 | 34.3, 30.8, 32.6 | 23.5, 23.4, 23.4 |
| | 6M | 3 of 3 | 4.48, 4.22, 4.42 | 9.15, 8.10, 9.34 | 8.45, 7.94, 7.81 | 38.1, 36.1, 37.9 | 24.5, 24.1, 24.4 |
| Encrypted | 4M | 2 of 3 | 6.14, 3.97, 4.19 | 16.9, 7.01, 7.68 | 15.7, 7.52, 8.38 | 44.8, 32.6, 34.6 | 24.4, 23.1, 23.0 |
| | 5M | 1 of 3 | 7.71, 4.83, 5.54 | 25.1, 9.15, 13.2 | 27.8, 8.70, 10.0 | 60.2, 36.9, 41.0 | 25.8, 23.7, 24.5 |
| | 6M | 0 of 3 | 12.0, 6.62, 8.83 | 45.3, 23.6, 27.4 | 43.8, 15.0, 25.9 | 92.2, 55.3, 64.5 | 27.1, 25.4, 26.6 |
| Tokio | 2M | 2 of 2 | 3.90, 4.05 | 7.04, 6.88 | 6.75, 6.66 | 27.0, 27.6 | 23.7, 23.7 |
| | 3M | 1 of 2 | 4.93, 4.86 | 9.98, 8.45 | 11.0, 8.58 | 35.8, 34.3 | 24.6, 24.5 |
| | 4M | 0 of 2 | 5.54, 5.82 | 11.9, 12.2 | 11.7, 11.7 | 39.7, 39.4 | 25.4, 25.9 |
| The port | 5M | 1 of 3 | 26.2, 3.31, 3.38 | 692, 8.90, 8.10 | 774, 11.2, 7.65 | 639, 38.9, 34.8 | 26.3, 23.3, 23.8 |
| | 6M | 0 of 3 | 391, 79.9, 114 | 1122, 537, 459 | 963, 430, 408 | 232, 179, 172 | 28.4, 28.3, 28.6 |
| The port of 0.5.0 | 5M | 2 of 3 | 4.13, 2.99, 2.90 | 60.9, 6.27, 6.02 | 9.66, 6.27, 4.74 | 98.3, 25.0, 29.2 | 24.5, 23.3, 22.8 |
| | 6M | 0 of 3 | 5.38, 5.06, 18.7 | 22.1, 31.4, 436 | 19.3, 26.9, 467 | 80.9, 69.6, 172 | 26.8, 27.1, 28.6 |

**The port was slower than that of 0.5.0 in all six pairs.** At 6M it completed 89 to 97% of the lookups, where 0.5.0 completed all. We did not look for the cause.
