# The headline figures on the last commit of 0.4.0

Date: 2027-01-09

The code changed after [the guided build's figures](figures-release-4-guided.md), which are of `0ab429ca`. So `e447b085`, built by `packaging/build`, ran at full shape in turn with Valkey Cluster 9.1.0, in three rounds on 32 virtual CPUs of an AMD EPYC.
Times are in ms. No answer was wrong, and no update had an unknown outcome. Nothing was run again.

| Earlier figure | Now |
|---|---|
| The library passes 7M. | **No longer:** one run of three passed. The others had a p99 of 10.2 after a shift, against a limit of 10. |
| The port passes 6M. | It did in all three. |
| Valkey passes 3.5M, and not 4M. | It passed 3.5M in two runs, and 4M in none. |
| Twice Valkey | **Missed:** 6M is 1.7 times. The library ran 6M only in [plain builds, for 12 s](#old-and-new-in-turn). |
| After a kill at 4M, nothing fails. | **No longer:** auctions failed in all three runs, and updates in two. |

## Every run

Each round ran `tools/bench/figures out full-valkey=3.5M,4M`, and then `tools/bench/figures out full=7M port=6M failure`.

| Round | Part | Rate | Passed | p50 | p99 | p99.9 | After a shift | p99 of updates | % over 10 ms | Cores | Moves | Auctions failed | Updates failed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | full-valkey | 3.5M | No | 4.77 | 13.4 | 18.9 | 16.2 | 26.2 | 4.2 | 23.0 | | 0 | 0 |
| 1 | full-valkey | 4M | No | 7.30 | 328 | 442 | 328 | 90.1 | 27.4 | 23.7 | | 0 | 0 |
| 1 | full | 7M | No | 4.29 | 8.64 | 13.2 | 10.2 | 34.8 | 0.4 | 25.2 | 31 | 0 | 0 |
| 1 | port | 6M | Yes | 2.91 | 5.31 | 11.1 | 5.12 | 21.4 | 0.1 | 23.2 | 0 | 0 | 0 |
| 1 | failure | 4M | No | 3.28 | 7.62 | 2007 | 2007 | 35.1 | 0.6 | 19.8 | 89 | 7,948 | 1,091 |
| 2 | full-valkey | 3.5M | Yes | 3.30 | 7.36 | 11.9 | 7.49 | 20.9 | 0.2 | 21.8 | | 0 | 0 |
| 2 | full-valkey | 4M | No | 4.80 | 14.3 | 18.4 | 18.9 | 29.6 | 6.6 | 22.4 | | 0 | 0 |
| 2 | full | 7M | No | 4.22 | 8.83 | 13.6 | 10.2 | 34.8 | 0.5 | 25.0 | 48 | 0 | 0 |
| 2 | port | 6M | Yes | 2.99 | 5.31 | 7.74 | 5.82 | 21.6 | 0.0 | 23.2 | 0 | 0 | 0 |
| 2 | failure | 4M | No | 3.20 | 6.27 | 9.98 | 11.4 | 31.6 | 0.1 | 19.9 | 0 | 391 | 0 |
| 3 | full-valkey | 3.5M | Yes | 3.23 | 6.98 | 9.98 | 6.98 | 20.6 | 0.1 | 21.5 | | 0 | 0 |
| 3 | full-valkey | 4M | No | 4.67 | 14.4 | 18.6 | 14.3 | 28.7 | 4.9 | 22.0 | | 0 | 0 |
| 3 | full | 7M | Yes | 3.76 | 7.39 | 10.1 | 7.90 | 32.6 | 0.1 | 23.8 | 25 | 0 | 0 |
| 3 | port | 6M | Yes | 2.83 | 4.80 | 6.75 | 5.12 | 19.8 | 0.0 | 22.8 | 0 | 0 | 0 |
| 3 | failure | 4M | No | 3.30 | 10.2 | 35.3 | 2007 | 37.9 | 1.0 | 19.8 | 113 | 6,117 | 939 |

The machine's CPUs, summed, waited for the host for 131.24, 0.92 and 0.63 s in Valkey's rounds, and for 19.04, 1.55 and 1.05 s in hotshard's. So the host disturbed the first round, Valkey's most.
Unlike the earlier sitting, this one had no warm-up runs, though 84 GiB of memory were again touched during the build.

## The kills

An auction had a deadline of 40 ms, and a failed request counts as 2007. Each repair restored 2.3 GB.

| Round | Time after the kill | Lookups a second within 40 ms | Auctions late or failed | Updates failed | Failed requests that were never sent | p99 | p99 of updates |
|---|---|---|---|---|---|---|---|
| 1 | The first 2 s | 3.82M | 8,472 | 1,091 | 3,301 | 2007 | 307 |
| 2 | The first 2 s | 3.91M | 436 | 0 | 0 | 11.4 | 291 |
| 3 | The first 2 s | 3.84M | 6,548 | 939 | 1,163 | 2007 | 287 |
| 1 | Until the repair ended, at 13.0 s | 3.90M | 0 | 0 | 0 | 6.82 | 30.2 |
| 2 | Until the repair ended, at 11.8 s | 3.90M | 0 | 0 | 0 | 6.91 | 31.9 |
| 3 | Until the repair ended, at 14.4 s | 3.90M | 0 | 0 | 0 | 7.65 | 31.2 |

The p99 was back under 10 ms after 1.3, 0.7 and 1.4 s.
Nothing failed in the one run of `0ab429ca`. **We do not know whether the code got worse or that run was lucky**, since the commits did not run this in turn and we did not trace the failures.

## Old and new in turn

Another sitting ran plain builds of `3b35fe36` (old) and `e447b085` (new) in turn, for 12 s a run. It times all of the changes together. No answer was wrong.

| Part | Rate | Old p99 | Passed | New p99 | Passed |
|---|---|---|---|---|---|
| full | 6M | 12.1, 7.55, 10.3 | 1 of 3 | 7.04, 7.55, 6.08 | 3 of 3 |
| full | 7M | 19.6, 13.8, 15.4 | 0 of 3 | 10.4, 12.4, 8.77 | 1 of 3 |
| quarter | 5M | 1.88, 1.76, 1.85 | 2 of 3 | 1.56, 1.77, 1.52 | 3 of 3 |

The old commit's third run at quarter scale had 2.08 after a shift. The CPUs waited for the host for 1.88, 1.70 and 1.10 s in the old commit's rounds, and for 1.17, 0.84 and 0.29 s in the new one's.
At 7M every new run beat every old one, so this gives no sign that slower code lost the pass at 7M. That rate is near the limit in both sittings of guided builds.

## Old and new kills in turn

Plain builds of 3b35fe36, whose product is that of 0ab429ca, and of afcce672 then ran `failure` in turn, for 12 s each. Nothing failed after the first 2 s, and no update had an unknown outcome.

| Build | Auctions late or failed in the first 2 s | Updates failed then | Wait for the host, s |
|---|---|---|---|
| Old | 11,412, 526, 295, 362 | 1,172, 0, 0, 0 | 10.6, 1.2, 0.5, 0.3 |
| New | 1,822, 17, 56,601, 54,601 | 0, 0, 17,580, 11,927 | 3.6, 0.4, 0.6, 0.3 |

**The two worst runs are the new build's, on a quiet host, so this may be a regression.** It is not traced. The old code [did worse still](../design/space/repair-needs-room.md#a-kill-late-in-a-round) when the kill met a cleaning round, and these runs did not record whether it did.
We would first suspect 29906884, which holds a node's callers back less while its steward is busy, and then 396fda2b and 78cf7cc5, which refuse writes sooner.

A build without those three then ran in turn with afcce672, for 8 s each. It had 258, 21,259 and 5,200 auctions late or failed, against 1,240, 111 and 514. So they are not the sole cause, and stay.
In the same rounds `heavy-repair` was late on both builds, with a p99 of 9.8 to 11.5. In the first round it gave 2,404 `TRYAGAIN` without them and 13,662 with them, when 7.5% of its keys were late. The other rounds had none.
