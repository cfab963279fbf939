# The figures of release 0.4.0, with a guided build

Date: 2027-01-09

[The sitting before](figures-release-4-again.md) measured a plain build, though a release is profile-guided, and the code had changed since. So commit `0ab429ca`, built by `packaging/build`, ran in turn with Valkey Cluster 9.1.0, in three rounds on 32 virtual CPUs of an AMD EPYC.
[Performance](../../docs/performance.md) has the commands and settings. Times are in ms. No answer was wrong.

| Aim | Result |
|---|---|
| 25M, which is 8.3M at full shape | **Missed:** the library passed 7M in two runs of three, and failed 8M twice. The port passed 6M in all three. |
| Twice Valkey at full shape | Just met: 7M against 3.5M, each in two runs of three. |
| Three times Valkey | **Missed.** |
| 2M within 2 ms at full shape | **Missed:** even 0.3M has a p99 of 2.46. |
| Quarter scale passes 6.25M, and twice Valkey. | **Missed:** 5M in all three runs. Valkey passed 4M in one of three, and 3M in its only run. |
| Quarter scale at 1M takes at most 8 cores. | It took 6.2, in one run of 6 s with the cleaner idle. |
| The pool slice passes 4.17M within 2 ms. | **Missed:** the p99 is 4.42. |
| After a kill, nothing fails and the limits hold. | At 4M nothing failed, and the limits held from 2 s after the kill. Before that **they were missed:** 14.6, and 270 for updates. The aim's 80% of the passing rate would be 5.6M, which did not run. |

## What weakens these figures

- **The build is trained on the workload that it is measured with**, at a smaller size. Valkey is conda-forge's build, and the earlier versions are plain builds.
- **The rise from 5M to 7M is not shown to come from the code or the build.** The commits did not run in turn, and the earlier sitting offered 6M only while its host was disturbed. At 6M the plain build passed too, with 24.0 cores and a p99 of 7.49 against the guided build's 22.8 and 6.30. Each ran once.
- **The ratio is coarse.** The library's rates were 1M apart, and Valkey's 0.5M. Valkey was offered 4M once.
- **The port collapses for updates at 7M.** Their p99 was 19 to 21 s in all three runs, on a quiet host. In two, the benchmark counted 4,263,811 and 7,824,244 as of unknown outcome. No node was evicted. We did not trace where they waited. No update of any other run had an unknown outcome, though the first version does not count those.
- **The host spoiled the second round at quarter scale**, Valkey's most. So Valkey had two fair runs at 4M, and the one that failed did so only after a shift. The rule for rates then lowered Valkey's. Nothing was run again.

## Every run

Parts are those of `tools/bench/figures`, in the order in which they ran. By a rule set beforehand, a store's two rates rose by their difference after a round in which both passed, and fell by it after one in which both failed.
The parts `full-light` and `slice` are judged by 2 and 10 ms. `packaging/build` took 6 minutes beside three other builds, with `llvm-profdata` from conda-forge's `llvm-tools` 22.1.2. Meanwhile 84 GiB of the machine's memory were touched once.

| Round | Part | Rate | Passed | % completed | p50 | p99 | p99.9 | After a shift | p99 of updates | % over 10 ms | Cores | Lookups a core | Verbs | Pool frames | Peer frames | Busiest | Moves | Auctions failed | Updates failed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Warm-up | full-light | 6M | No | 100.0 | 4.19 | 11.2 | 19.6 | 7.78 | 37.4 | 1.6 | 23.9 | 250k | 2.153 | 0.035 | 0.023 | 1.148 | 19 | 0 | 0 |
| Warm-up | full-light | 6M | No | 100.0 | 3.94 | 8.00 | 11.3 | 7.78 | 32.8 | 0.2 | 24.1 | 249k | 2.186 | 0.038 | 0.023 | 1.121 | 1 | 0 | 0 |
| Warm-up | full-light | 6M | No | 100.0 | 3.77 | 7.62 | 11.2 | 7.74 | 32.4 | 0.2 | 23.7 | 253k | 2.167 | 0.039 | 0.023 | 1.136 | 0 | 0 | 0 |
| Warm-up | full-light | 6M | No | 100.0 | 3.82 | 7.62 | 11.2 | 7.46 | 32.5 | 0.2 | 23.7 | 253k | 2.168 | 0.038 | 0.023 | 1.221 | 0 | 0 | 0 |
| Warm-up | full-light | 6M | No | 100.0 | 3.71 | 7.20 | 10.6 | 7.55 | 32.3 | 0.1 | 23.7 | 254k | 2.184 | 0.04 | 0.023 | 1.233 | 9 | 0 | 0 |
| 1 | full | 6M | Yes | 100.0 | 3.39 | 6.30 | 9.28 | 7.07 | 30.8 | 0.1 | 22.8 | 263k | 2.191 | 0.044 | 0.024 | 1.097 | 59 | 0 | 0 |
| 1 | full | 7M | Yes | 100.0 | 3.98 | 8.10 | 11.2 | 8.83 | 33.8 | 0.2 | 24.2 | 289k | 2.173 | 0.033 | 0.02 | 1.182 | 25 | 0 | 0 |
| 1 | full-valkey | 3M | Yes | 100.0 | 2.56 | 5.50 | 8.26 | 7.87 | 18.8 | 0.1 | 21.1 | 142k |  |  |  |  |  | 0 | 0 |
| 1 | full-valkey | 3.5M | No | 100.0 | 3.33 | 8.51 | 13.3 | 11.5 | 21.0 | 0.5 | 21.4 | 164k |  |  |  |  |  | 0 | 0 |
| 1 | port | 6M | Yes | 100.0 | 2.73 | 4.70 | 6.88 | 4.67 | 19.5 | 0.0 | 22.2 | 271k | 2.135 | 0.024 | 0.013 | 1.168 | 0 | 0 | 0 |
| 1 | port | 7M | No | 100.0 | 3.69 | 104 | 219 | 210 | 20185 | 10.8 | 24.7 | 283k | 1.973 | 0.017 | 0.012 | 1.169 | 0 | 0 | 4,263,811 |
| 1 | quarter | 4M | Yes | 100.0 | 0.78 | 1.28 | 2.00 | 1.41 | 4.51 | 0.0 | 10.4 | 385k | 2.166 | 0.035 | 0.018 | 1.026 | 0 | 0 | 0 |
| 1 | quarter | 5M | Yes | 100.0 | 0.93 | 1.63 | 2.25 | 1.83 | 5.86 | 0.0 | 11.3 | 444k | 2.151 | 0.027 | 0.013 | 1.032 | 0 | 0 | 0 |
| 1 | quarter-valkey | 4M | Yes | 100.0 | 0.86 | 1.58 | 2.53 | 1.69 | 4.61 | 0.0 | 18.6 | 215k |  |  |  |  |  | 0 | 0 |
| 1 | quarter-valkey | 5M | No | 99.8 | 1.19 | 721 | 2007 | 2007 | 66.0 | 16.9 | 19.9 | 250k |  |  |  |  |  | 20,899 | 50,239 |
| 2 | full | 7M | Yes | 100.0 | 3.66 | 7.20 | 10.0 | 8.26 | 32.6 | 0.1 | 24.0 | 291k | 2.168 | 0.035 | 0.02 | 1.233 | 12 | 0 | 0 |
| 2 | full | 8M | No | 100.0 | 5.38 | 17.9 | 33.8 | 32.5 | 51.2 | 9.3 | 25.8 | 310k | 2.164 | 0.025 | 0.017 | 1.24 | 14 | 0 | 0 |
| 2 | full-valkey | 3M | Yes | 100.0 | 2.29 | 4.42 | 5.54 | 4.45 | 18.7 | 0.0 | 20.5 | 147k |  |  |  |  |  | 0 | 0 |
| 2 | full-valkey | 3.5M | Yes | 100.0 | 3.15 | 5.89 | 8.38 | 5.60 | 20.1 | 0.1 | 21.3 | 164k |  |  |  |  |  | 0 | 0 |
| 2 | port | 6M | Yes | 100.0 | 2.81 | 4.93 | 7.39 | 5.86 | 19.8 | 0.0 | 22.6 | 265k | 2.133 | 0.023 | 0.012 | 1.122 | 0 | 0 | 0 |
| 2 | port | 7M | No | 100.0 | 3.20 | 207 | 358 | 96.3 | 20840 | 8.6 | 24.1 | 291k | 1.958 | 0.018 | 0.013 | 1.19 | 0 | 0 | 7,824,244 |
| 2 | quarter | 5M | Yes | 100.0 | 0.84 | 1.45 | 1.86 | 1.57 | 5.25 | 0.0 | 10.9 | 460k | 2.151 | 0.028 | 0.014 | 1.037 | 2 | 0 | 0 |
| 2 | quarter | 6M | No | 82.8 | 2.69 | 2007 | 2007 | 2007 | 2007 | 48.6 | 11.6 | 428k | 2.006 | 0.014 | 0.009 | 1.015 | 0 | 1,953,278 | 3,645,233 |
| 2 | quarter-valkey | 4M | No | 51.6 | 1769 | 2007 | 2015 | 2007 | 2007 | 100.0 | 10.7 | 193k |  |  |  |  |  | 3,816,937 | 2,041,577 |
| 2 | quarter-valkey | 5M | No | 62.9 | 1237 | 2007 | 2007 | 2007 | 2007 | 100.0 | 14.1 | 223k |  |  |  |  |  | 3,729,156 | 3,102,442 |
| 3 | full | 7M | No | 100.0 | 4.03 | 12.2 | 32.8 | 22.5 | 37.6 | 1.6 | 24.3 | 288k | 2.17 | 0.033 | 0.02 | 1.229 | 27 | 0 | 0 |
| 3 | full | 8M | No | 100.0 | 5.76 | 31.0 | 79.4 | 63.5 | 62.2 | 13.4 | 26.1 | 307k | 2.157 | 0.024 | 0.016 | 1.195 | 32 | 0 | 0 |
| 3 | full-valkey | 3.5M | Yes | 100.0 | 3.13 | 6.46 | 8.64 | 7.87 | 20.0 | 0.1 | 21.4 | 163k |  |  |  |  |  | 0 | 0 |
| 3 | full-valkey | 4M | No | 100.0 | 4.61 | 16.8 | 24.1 | 24.1 | 24.6 | 4.2 | 22.3 | 179k |  |  |  |  |  | 0 | 0 |
| 3 | port | 6M | Yes | 100.0 | 2.88 | 4.99 | 7.52 | 5.18 | 20.4 | 0.1 | 23.0 | 261k | 2.132 | 0.023 | 0.013 | 1.134 | 0 | 0 | 0 |
| 3 | port | 7M | No | 100.0 | 4.77 | 29.6 | 74.8 | 29.4 | 19005 | 8.9 | 26.0 | 269k | 2.032 | 0.015 | 0.01 | 1.176 | 35 | 0 | 0 |
| 3 | quarter | 5M | Yes | 100.0 | 0.84 | 1.43 | 1.88 | 1.46 | 5.15 | 0.0 | 10.9 | 458k | 2.149 | 0.028 | 0.014 | 1.018 | 3 | 0 | 0 |
| 3 | quarter | 6M | No | 100.0 | 1.03 | 2.16 | 3.17 | 2.50 | 7.07 | 0.0 | 11.7 | 513k | 2.127 | 0.022 | 0.01 | 1.035 | 0 | 0 | 0 |
| 3 | quarter-valkey | 3M | Yes | 100.0 | 0.73 | 1.33 | 2.93 | 1.28 | 4.32 | 0.0 | 17.9 | 168k |  |  |  |  |  | 0 | 0 |
| 3 | quarter-valkey | 4M | No | 100.0 | 0.88 | 1.70 | 4.45 | 3.25 | 4.58 | 0.0 | 19.3 | 207k |  |  |  |  |  | 0 | 0 |
| After | older | 0.2M | Yes | 100.0 | 3.25 | 7.42 | 10.6 | 5.89 | 12.2 | 0.1 | 22.1 | 9k | 5.134 | 1.213 | 1.368 | 1.69 | 0 | 0 | 0 |
| After | older | 1M | No | 100.0 | 6.69 | 13.7 | 21.0 | 13.2 | 22.5 | 7.6 | 23.4 | 43k | 1.476 | 0.274 | 0.453 | 1.857 | 0 | 0 | 0 |
| After | first | 0.5M | No | 100.4 | 10.9 | 47.6 | 63.0 | 43.8 | 43.0 | 53.8 | 27.2 | 18k | 3.117 | 0.934 | 1.009 | 1.1 | 66 | 0 | 0 |
| After | older | 0.2M | Yes | 100.0 | 2.61 | 5.86 | 7.81 | 4.32 | 9.60 | 0.0 | 22.7 | 9k | 3.953 | 1.288 | 1.405 | 1.569 | 0 | 0 | 0 |
| After | older | 1M | No | 100.0 | 6.50 | 12.5 | 18.3 | 10.6 | 20.1 | 5.8 | 24.0 | 42k | 1.507 | 0.277 | 0.454 | 1.682 | 0 | 0 | 0 |
| After | first | 0.5M | No | 100.1 | 14.0 | 46.1 | 59.6 | 46.6 | 43.5 | 67.3 | 27.4 | 18k | 4.327 | 1.044 | 0.945 | 1.122 | 24 | 0 | 0 |
| After | older | 0.2M | Yes | 100.0 | 2.64 | 5.89 | 12.7 | 4.74 | 7.78 | 0.1 | 23.1 | 9k | 4.45 | 1.311 | 1.406 | 1.605 | 0 | 0 | 0 |
| After | older | 1M | No | 100.0 | 6.85 | 13.6 | 21.2 | 12.2 | 21.1 | 8.6 | 24.0 | 42k | 1.697 | 0.273 | 0.454 | 1.685 | 0 | 0 | 0 |
| After | first | 0.5M | No | 100.3 | 11.6 | 46.3 | 59.9 | 47.9 | 41.2 | 57.0 | 27.3 | 18k | 3.609 | 1 | 1 | 1.118 | 76 | 0 | 0 |
| After | quarter-light | 1M | Yes | 100.0 | 0.90 | 1.33 | 1.55 | 1.33 | 5.50 | 0.0 | 6.2 | 161k | 2.218 | 0.092 | 0.047 | 1.059 | 0 | 0 | 0 |
| After | failure | 4M | No | 100.0 | 3.21 | 6.75 | 13.3 | 14.6 | 32.6 | 0.2 | 19.5 | 200k | 2.315 | 0.074 | 0.039 | 1.103 | 0 | 0 | 0 |
| After | full-light | 0.3M | No | 100.0 | 1.43 | 2.46 | 2.94 | 2.46 | 10.4 | 0.0 | 13.5 | 22k | 3.522 | 0.878 | 0.297 | 1.184 | 0 | 0 | 0 |
| After | full-light | 1M | No | 100.0 | 1.76 | 3.07 | 3.85 | 2.94 | 15.4 | 0.0 | 19.2 | 52k | 2.687 | 0.425 | 0.185 | 1.265 | 0 | 0 | 0 |
| After | full-light | 2M | No | 100.0 | 2.27 | 3.92 | 4.93 | 3.82 | 20.5 | 0.0 | 20.2 | 99k | 2.482 | 0.196 | 0.096 | 1.201 | 0 | 0 | 0 |
| After | slice | 0.5M | Yes | 100.0 | 0.98 | 1.71 | 2.17 | 1.66 | 8.83 | 0.0 | 12.3 | 41k | 2.692 | 0.294 | 0.265 | 1.203 | 0 | 0 | 0 |
| After | slice | 2M | No | 100.0 | 1.42 | 2.59 | 3.13 | 2.64 | 14.5 | 0.0 | 15.7 | 128k | 2.341 | 0.082 | 0.128 | 1.128 | 0 | 0 | 0 |
| After | slice | 4.17M | No | 100.0 | 2.06 | 4.42 | 6.97 | 4.74 | 22.9 | 0.0 | 17.7 | 236k | 2.214 | 0.03 | 0.055 | 1.131 | 0 | 0 | 0 |
| After | full, plain build | 6M | Yes | 100.0 | 3.65 | 7.49 | 11.6 | 7.74 | 32.8 | 0.2 | 24.0 | 250k | 2.179 | 0.04 | 0.024 | 1.142 | 32 | 0 | 0 |

## Waiting for the host

This is how long the machine's CPUs, summed, were ready to run but waited for the host.

| Runs | Seconds that they took | Seconds of CPU time withheld |
|---|---|---|
| Warm-up | 75 | 25.2 |
| Library at full shape | 108, 107, 108 | 2.7, 0.9, 3.5 |
| Valkey at full shape | 99, 100, 100 | 1.7, 0.9, 1.2 |
| Redis port | 112, 112, 112 | 0.9, 1.0, 1.3 |
| Library at quarter scale | 105, 105, 105 | 0.4, 128.5, 0.4 |
| Valkey at quarter scale | 103, 132, 106 | 0.4, 1,288.5, 0.7 |
| Earlier versions | 177 | 3.5 |
| Light load at quarter scale, and the failure | 80 | 0.6 |
| Light load at full shape, and the pool slice | 70 | 0.6 |
| Plain build | 67 | 0.6 |
