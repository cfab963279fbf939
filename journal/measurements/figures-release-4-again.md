# The figures of release 0.4.0, on its last code

> Replaced by [figures-release-4-guided](figures-release-4-guided.md).

Date: 2027-01-09

In [the first sitting](figures-release-4.md) the host spoiled a round, and Valkey's limit was not found. So commit `d2d368d1` ran in turn with Valkey Cluster 9.1.0, in three rounds at full shape on 32 virtual CPUs of a Zen 3.
[Performance](../../docs/performance.md) has the settings and the present figures. Times are in ms. No answer was wrong, and no update ended as `UNKNOWN`.

| Aim | Result |
|---|---|
| 25M, which is 8.3M at full shape | **Missed:** the library passed 5M in two runs of three. The port passed it in all three, and 6M in one. |
| Three times Valkey at full shape | **Missed:** 1.4 to 1.7 times. Valkey failed 3.5M and 4M in every run. In the first sitting it passed 3M and 3.5M in two of three. |

## What weakens these figures

- **The rise from 4M to 5M is not shown to come from the code.** The two commits did not run in turn, and the earlier one also passed 5M and 6M once.
- **Valkey passed no rate here**, since 3M was not offered. Two of its runs at 3.5M failed only after a shift.
- **The host disturbed the library's first runs again.** By a rule set beforehand, 4M then replaced 6M, so 6M ran only while disturbed.
- **Quarter scale ran once, and both sides failed requests.** The host withheld 32 s from the library and 62 s from Valkey. We did not trace the failures, so a fault in the library is not ruled out. Time ran out before the other two rounds. [A later sitting](#quarter-scale-once-more) found no regression.

## Every run

Parts are those of `tools/bench/figures`, in the order in which they ran. The warm-up lasted 6 s, and served only to touch the machine's memory.

| Round | Part | Rate | Passed | % completed | p50 | p99 | p99.9 | After a shift | p99 of updates | Cores | Lookups a core | Verbs | Pool frames | Peer frames | Busiest | Moves | Auctions failed | Updates failed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Warm-up | full-light | 2M | No | 100.3 | 3.09 | 18.0 | 30.2 | 4.96 | 36.9 | 20.3 | 99k | 2.326 | 0.138 | 0.079 | 1.103 | 0 | 0 | 0 |
| 1 | full | 5M | No | 100.0 | 4.03 | 27.1 | 56.1 | 12.5 | 55.8 | 24.0 | 208k | 2.19 | 0.045 | 0.028 | 1.103 | 46 | 0 | 0 |
| 1 | full | 6M | No | 100.0 | 4.42 | 17.4 | 35.3 | 16.9 | 42.0 | 25.2 | 238k | 2.182 | 0.037 | 0.023 | 1.14 | 28 | 0 | 0 |
| 1 | full | 4M | Yes | 100.0 | 3.13 | 5.57 | 8.83 | 5.63 | 29.8 | 22.8 | 175k | 2.233 | 0.073 | 0.039 | 1.135 | 7 | 0 | 0 |
| 1 | full-valkey | 3.5M | No | 100.0 | 3.58 | 9.21 | 15.6 | 15.8 | 21.6 | 22.4 | 157k |  |  |  |  |  | 0 | 0 |
| 1 | full-valkey | 4M | No | 100.0 | 5.28 | 21.5 | 43.8 | 15.0 | 32.4 | 23.0 | 174k |  |  |  |  |  | 0 | 0 |
| 1 | port | 5M | Yes | 100.0 | 3.25 | 8.57 | 28.8 | 7.58 | 36.9 | 23.1 | 216k | 2.139 | 0.025 | 0.015 | 1.088 | 0 | 0 | 0 |
| 1 | port | 6M | No | 100.0 | 3.94 | 19.3 | 78.8 | 12.0 | 78.8 | 25.5 | 236k | 2.13 | 0.02 | 0.012 | 1.141 | 126 | 0 | 0 |
| 2 | full | 4M | Yes | 100.0 | 2.99 | 5.28 | 6.56 | 5.50 | 29.1 | 21.7 | 184k | 2.236 | 0.077 | 0.04 | 1.094 | 1 | 0 | 0 |
| 2 | full | 5M | Yes | 100.0 | 3.25 | 6.01 | 7.90 | 6.27 | 30.7 | 22.9 | 218k | 2.21 | 0.057 | 0.03 | 1.103 | 40 | 0 | 0 |
| 2 | full-valkey | 3.5M | No | 100.0 | 3.23 | 9.09 | 14.7 | 11.3 | 20.7 | 21.5 | 162k |  |  |  |  |  | 0 | 0 |
| 2 | full-valkey | 4M | No | 100.0 | 4.70 | 13.4 | 18.7 | 14.2 | 27.6 | 21.9 | 183k |  |  |  |  |  | 0 | 0 |
| 2 | port | 5M | Yes | 100.0 | 2.78 | 4.48 | 7.81 | 4.58 | 15.9 | 21.0 | 238k | 2.145 | 0.027 | 0.016 | 1.092 | 0 | 0 | 0 |
| 2 | port | 6M | No | 100.0 | 3.90 | 13.2 | 42.0 | 11.0 | 67.1 | 25.2 | 238k | 2.127 | 0.02 | 0.012 | 1.166 | 0 | 0 | 0 |
| 3 | full | 4M | Yes | 100.0 | 3.06 | 5.47 | 7.46 | 6.24 | 29.4 | 22.6 | 177k | 2.243 | 0.077 | 0.04 | 1.099 | 23 | 0 | 0 |
| 3 | full | 5M | Yes | 100.0 | 3.23 | 5.98 | 7.84 | 6.46 | 30.7 | 23.0 | 217k | 2.213 | 0.058 | 0.03 | 1.145 | 54 | 0 | 0 |
| 3 | full-valkey | 3.5M | No | 100.0 | 3.49 | 13.4 | 32.3 | 15.9 | 25.3 | 22.4 | 156k |  |  |  |  |  | 0 | 0 |
| 3 | full-valkey | 4M | No | 100.0 | 4.35 | 10.4 | 16.1 | 17.2 | 23.4 | 21.9 | 183k |  |  |  |  |  | 0 | 0 |
| 3 | port | 5M | Yes | 100.0 | 2.98 | 4.86 | 7.93 | 5.47 | 17.5 | 21.9 | 228k | 2.147 | 0.026 | 0.016 | 1.134 | 0 | 0 | 0 |
| 3 | port | 6M | Yes | 100.0 | 3.12 | 5.76 | 7.90 | 6.27 | 19.3 | 23.1 | 260k | 2.134 | 0.023 | 0.014 | 1.156 | 0 | 0 | 0 |
| After | quarter | 4M | No | 97.9 | 1.09 | 2007 | 2007 | 2007 | 610 | 11.8 | 331k | 2.123 | 0.033 | 0.016 | 1.008 | 0 | 111,980 | 165,930 |
| After | quarter-valkey | 5M | No | 98.9 | 451 | 1237 | 2007 | 2007 | 918 | 20.8 | 238k |  |  |  |  |  | 94,940 | 121,091 |

## Waiting for the host

This is how long the machine's CPUs, summed, were ready to run but waited for the host.

| Runs | Seconds that they took | Seconds of CPU time withheld |
|---|---|---|
| Warm-up | 38 | 29.7 |
| Library and Valkey at full shape | 278, 208, 208 | 152.8 (146 from the library at 5M and 6M), 1.2, 12.7 (11 from Valkey) |
| Redis port | 113, 110, 111 | 2.9, 0.8, 0.7 |
| Quarter scale | 126 | 95.9 |

## Quarter scale once more

The failed run could have been a regression, so `d48635e5` and `6c4e3af1` ran `quarter=4M` in turn, five times each, on another Zen 3. The first pair was a warm-up by a rule set beforehand. No request failed in any run.
So the failure did not recur, and the later commit is no slower. Its cause is still not traced.

| Commit | Passed, after the warm-up | p99 | After a shift | p99 of updates | Cores | Seconds withheld by the host |
|---|---|---|---|---|---|---|
| `d48635e5` | 4 of 4 | (4.32), 1.82, 1.76, 1.70, 1.71 | (2.80), 1.97, 1.86, 1.69, 1.98 | (11.3), 5.09, 4.96, 4.67, 4.74 | 11.8 to 12.3 | (14.0), 0.38, 0.25, 0.26, 0.30 |
| `6c4e3af1` | 4 of 4 | (1.87), 1.71, 1.62, 1.61, 1.75 | (3.15), 1.76, 1.68, 1.59, 1.77 | (5.47), 4.74, 4.42, 4.35, 4.86 | 11.7 to 12.1 | (0.40), 0.37, 0.29, 0.26, 0.35 |

Both warm-ups, in brackets, missed the limit of 2 ms.
