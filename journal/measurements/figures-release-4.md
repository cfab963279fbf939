# The figures of release 0.4.0

> Replaced by [figures-release-4-guided](figures-release-4-guided.md).

Date: 2027-01-08

Commit `d48635e5` ran in turn with Valkey Cluster 9.1.0, 0.3.0 and the first version (`05a5496`), in three rounds on 32 virtual CPUs of a Zen 3. A rate counts if most of its runs pass.
[Performance](../../docs/performance.md) has the settings and the present figures. Times are in ms. No answer was wrong, and no update of the present version ended as `UNKNOWN`.

| Aim | Result |
|---|---|
| 25M, which is 8.3M at full shape | **Missed:** 4M. Each of 5M and 6M passed one run of three. |
| Twice and then three times Valkey at full shape | **Missed:** 1.14 times, and Valkey was not offered more than the 3.5M that it passed. |
| 2M and then 3M within 2 ms at full shape | **Missed:** even 0.3M has a p99 of 2.83. |
| The Redis port beats Valkey on the same cores. | It passed 4M against 3.5M, with a p99 of 4.2 to 4.3 against 7.4 to 7.6 in the quiet rounds. Neither side's limit was found in those. |
| The pool slice passes 4.17M within 2 ms. | **Missed:** it completes that rate with a p99 of 9.5, and passes 0.5M. Each ran once, for 6 s. |
| Quarter scale passes 6.25M, and twice Valkey. | **Missed:** 4M, as Valkey does, on 11.6 cores against 18.8. Six servers were not tried. |
| Quarter scale at 1M takes at most 8 cores. | It took 7.5, in one run of 6 s with the cleaner idle. The rehearsal took 7.4 with it at work. |
| After a kill at peak, nothing fails and the limits hold. | Nothing failed, but **the limits were missed:** 15.3, and 67 for updates, during the repair. The rate was 4M, which turned out to be all of the passing rate and not 80%. |
| One ledger follows 500,000 spends a second. | In the rehearsal it followed 520,000 for 10 s, but **lagged by up to 1.26 s**, where the aim is 1 s. |

## What weakens these figures

- **The host spoiled the start of the first round.** It withheld 624 s of CPU time from the library's runs at full shape, 132 s from Valkey's and 76 s from the port's. No later group lost more than 5.8 s.
  So a rate at full shape had to pass both other rounds. In the second, 6M missed by 0.11 ms after a shift. Nothing was run again.
- **The port's rates were lowered by a rule set beforehand:** if 4M failed in the first round, 3M was to replace 5M. So 5M ran only while the host was disturbed.
- **One failure was not the host's.** In the second round at 5M, 115 auctions and 3,187 updates failed, and 118 shards moved, against 14 to 43 in the other runs. We did not trace it.
- Time ran out before a run with 100 µs of injected delay, and before the ledger's run on this commit.

| Runs | Seconds that they took | Seconds of CPU time withheld |
|---|---|---|
| Library and Valkey at full shape | 323, 298, 296 | 757 (624 from the library), 3.6, 2.8 |
| Redis port | 194, 112, 112 | 76, 0.9, 0.9 |
| Quarter scale | 215, 212, 211 | 1.0, 0.9, 1.0 |
| Earlier versions | 96, 82, 88 | 5.8, 0.9, 0.7 |
| Light load and pool slice | 90 | 0.6 |
| Failure | 67 | 0.8 |

## Every run

Parts are those of `tools/bench/figures`. The parts `full-light` and `slice` are judged here by 2 and 10 ms, although the script's verdict applies the limits of full shape to them.

| Round | Part | Rate | Passed | % completed | p50 | p99 | p99.9 | After a shift | p99 of updates | Cores | Lookups a core | Verbs | Pool frames | Peer frames | Busiest | Moves | Auctions failed | Updates failed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | full | 4M | No | 100.0 | 8.32 | 46.6 | 91.6 | 52.7 | 82.9 | 22.5 | 178k | 2.19 | 0.034 | 0.032 | 1.13 | 37 | 0 | 0 |
| 1 | full | 5M | No | 100.0 | 7.13 | 38.1 | 90.6 | 70.1 | 69.6 | 25.2 | 198k | 2.186 | 0.033 | 0.026 | 1.133 | 30 | 0 | 0 |
| 1 | full | 6M | No | 99.2 | 35.8 | 827 | 2007 | 913 | 2007 | 27.1 | 219k | 2.116 | 0.017 | 0.018 | 1.096 | 42 | 23,009 | 2,164,797 |
| 1 | full-valkey | 2.5M | No | 100.0 | 3.17 | 12.3 | 18.0 | 15.1 | 22.8 | 22.4 | 111k |  |  |  |  |  | 0 | 0 |
| 1 | full-valkey | 3M | No | 100.0 | 5.95 | 52.2 | 116 | 22.7 | 42.2 | 24.4 | 123k |  |  |  |  |  | 0 | 0 |
| 1 | full-valkey | 3.5M | No | 100.1 | 11.5 | 78.3 | 125 | 68.6 | 82.4 | 25.1 | 140k |  |  |  |  |  | 0 | 0 |
| 1 | port | 4M | No | 100.1 | 4.38 | 39.4 | 81.9 | 89.6 | 114 | 23.3 | 172k | 2.111 | 0.024 | 0.015 | 1.1 | 0 | 0 | 0 |
| 1 | port | 5M | No | 97.3 | 204 | 2834 | 3293 | 3359 | 11665 | 27.2 | 179k | 1.895 | 0.008 | 0.01 | 1.085 | 0 | 1,663 | 940 |
| 1 | port | 3M | Yes | 100.0 | 3.10 | 9.34 | 17.9 | 9.41 | 31.1 | 20.3 | 148k | 2.171 | 0.037 | 0.022 | 1.103 | 0 | 0 | 0 |
| 1 | quarter | 4M | Yes | 100.0 | 0.99 | 1.74 | 2.21 | 1.72 | 4.80 | 11.7 | 341k | 2.174 | 0.038 | 0.017 | 1.028 | 0 | 0 | 0 |
| 1 | quarter | 5M | No | 100.0 | 1.59 | 2.69 | 3.82 | 3.52 | 7.49 | 14.4 | 348k | 2.136 | 0.023 | 0.01 | 1.033 | 0 | 0 | 0 |
| 1 | quarter-valkey | 3M | Yes | 100.0 | 0.81 | 1.44 | 2.21 | 1.57 | 4.48 | 18.1 | 166k |  |  |  |  |  | 0 | 0 |
| 1 | quarter-valkey | 4M | No | 100.0 | 1.00 | 1.81 | 2.46 | 2.04 | 4.77 | 19.6 | 204k |  |  |  |  |  | 0 | 0 |
| 1 | older | 0.2M | Yes | 100.1 | 3.62 | 9.02 | 11.8 | 7.29 | 14.8 | 21.7 | 9k | 5.358 | 1.112 | 1.334 | 1.675 | 1 | 0 | 0 |
| 1 | older | 1M | No | 100.0 | 8.06 | 18.6 | 28.3 | 22.4 | 29.2 | 22.6 | 44k | 1.443 | 0.238 | 0.393 | 1.894 | 0 | 0 | 0 |
| 1 | older | 5M | No | 81.4 | 97.8 | 2007 | 2007 | 2007 | 2007 | 28.9 | 141k | 0.867 | 0.027 | 0.072 | 1.529 | 196 | 305,061 | 1,762,478 |
| 1 | first | 0.5M | No | 100.3 | 11.4 | 47.1 | 60.9 | 48.6 | 43.5 | 27.2 | 19k | 2.974 | 0.827 | 0.982 | 1.114 | 38 | 0 | 0 |
| 1 | first | 5M | No | 91.6 | 187 | 2007 | 2007 | 2007 | 2007 | 30.1 | 152k | 0.997 | 0.017 | 0.048 | 1.022 | 656 | 188,765 | 1,463,482 |
| 2 | full | 4M | Yes | 100.0 | 3.28 | 5.86 | 8.13 | 6.43 | 30.6 | 23.0 | 174k | 2.228 | 0.071 | 0.037 | 1.135 | 22 | 0 | 0 |
| 2 | full | 5M | No | 100.0 | 3.62 | 7.68 | 40.7 | 7.33 | 59.9 | 23.8 | 210k | 2.206 | 0.051 | 0.029 | 1.102 | 118 | 115 | 3,187 |
| 2 | full | 6M | No | 100.0 | 4.19 | 8.57 | 13.1 | 10.1 | 34.0 | 25.2 | 238k | 2.184 | 0.039 | 0.023 | 1.161 | 38 | 0 | 0 |
| 2 | full-valkey | 2.5M | Yes | 100.0 | 2.19 | 4.19 | 5.44 | 4.38 | 18.0 | 21.0 | 119k |  |  |  |  |  | 0 | 0 |
| 2 | full-valkey | 3M | Yes | 100.0 | 2.69 | 5.31 | 7.46 | 5.47 | 19.2 | 21.6 | 139k |  |  |  |  |  | 0 | 0 |
| 2 | full-valkey | 3.5M | Yes | 100.0 | 3.73 | 7.58 | 14.5 | 8.96 | 21.1 | 22.2 | 158k |  |  |  |  |  | 0 | 0 |
| 2 | port | 3M | Yes | 100.0 | 2.45 | 3.79 | 4.83 | 3.85 | 13.0 | 18.7 | 160k | 2.189 | 0.045 | 0.027 | 1.094 | 0 | 0 | 0 |
| 2 | port | 4M | Yes | 100.0 | 2.77 | 4.32 | 5.70 | 4.42 | 15.2 | 20.5 | 195k | 2.169 | 0.032 | 0.02 | 1.104 | 0 | 0 | 0 |
| 2 | quarter | 4M | Yes | 100.0 | 0.94 | 1.57 | 2.17 | 1.81 | 4.29 | 11.4 | 350k | 2.177 | 0.039 | 0.018 | 1.016 | 0 | 0 | 0 |
| 2 | quarter | 5M | No | 100.0 | 1.20 | 2.72 | 8.89 | 2.78 | 7.55 | 12.9 | 388k | 2.146 | 0.028 | 0.012 | 1.033 | 0 | 0 | 0 |
| 2 | quarter-valkey | 3M | Yes | 100.0 | 0.75 | 1.34 | 1.71 | 1.32 | 4.42 | 17.8 | 168k |  |  |  |  |  | 0 | 0 |
| 2 | quarter-valkey | 4M | Yes | 100.0 | 0.92 | 1.69 | 3.49 | 1.83 | 4.64 | 18.8 | 213k |  |  |  |  |  | 0 | 0 |
| 2 | older | 0.2M | Yes | 100.0 | 2.81 | 7.04 | 16.2 | 5.34 | 14.7 | 23.7 | 8k | 5.213 | 1.256 | 1.385 | 1.607 | 0 | 0 | 0 |
| 2 | older | 1M | No | 100.0 | 6.62 | 12.7 | 17.4 | 13.1 | 20.4 | 25.1 | 40k | 1.481 | 0.279 | 0.471 | 1.638 | 0 | 0 | 0 |
| 2 | older | 5M | No | 92.2 | 61.2 | 2007 | 2007 | 2007 | 2007 | 29.9 | 154k | 0.965 | 0.029 | 0.066 | 1.504 | 0 | 128,870 | 1,055,520 |
| 2 | first | 0.5M | No | 100.1 | 15.9 | 45.1 | 57.1 | 44.3 | 42.2 | 27.8 | 18k | 4.971 | 1.119 | 0.894 | 1.096 | 71 | 0 | 0 |
| 2 | first | 5M | No | 92.5 | 148 | 2007 | 2007 | 2007 | 2007 | 30.3 | 153k | 1.007 | 0.023 | 0.06 | 1.023 | 568 | 175,416 | 1,299,721 |
| 3 | full | 4M | Yes | 100.0 | 3.07 | 5.38 | 6.94 | 6.24 | 29.6 | 22.5 | 178k | 2.24 | 0.076 | 0.039 | 1.152 | 25 | 0 | 0 |
| 3 | full | 5M | Yes | 100.0 | 3.52 | 6.53 | 8.83 | 6.91 | 31.5 | 23.3 | 215k | 2.209 | 0.053 | 0.029 | 1.15 | 43 | 0 | 0 |
| 3 | full | 6M | Yes | 100.0 | 3.95 | 7.93 | 11.1 | 7.93 | 33.0 | 24.4 | 246k | 2.179 | 0.04 | 0.024 | 1.185 | 14 | 0 | 0 |
| 3 | full-valkey | 2.5M | Yes | 100.0 | 2.11 | 3.89 | 5.18 | 4.25 | 17.7 | 20.6 | 121k |  |  |  |  |  | 0 | 0 |
| 3 | full-valkey | 3M | Yes | 100.0 | 2.80 | 5.05 | 6.72 | 5.25 | 19.2 | 21.6 | 139k |  |  |  |  |  | 0 | 0 |
| 3 | full-valkey | 3.5M | Yes | 100.0 | 3.49 | 7.39 | 18.4 | 7.23 | 21.0 | 22.1 | 159k |  |  |  |  |  | 0 | 0 |
| 3 | port | 3M | Yes | 100.0 | 2.43 | 3.76 | 4.54 | 3.89 | 12.7 | 18.6 | 161k | 2.193 | 0.046 | 0.027 | 1.083 | 0 | 0 | 0 |
| 3 | port | 4M | Yes | 100.0 | 2.69 | 4.19 | 5.12 | 4.22 | 14.7 | 20.1 | 199k | 2.17 | 0.033 | 0.02 | 1.131 | 0 | 0 | 0 |
| 3 | quarter | 4M | Yes | 100.0 | 0.97 | 1.69 | 2.17 | 1.89 | 4.67 | 11.6 | 345k | 2.174 | 0.038 | 0.017 | 1.019 | 0 | 0 | 0 |
| 3 | quarter | 5M | No | 100.0 | 1.32 | 2.45 | 3.49 | 2.73 | 6.85 | 13.1 | 383k | 2.143 | 0.027 | 0.012 | 1.042 | 0 | 0 | 0 |
| 3 | quarter-valkey | 3M | Yes | 100.0 | 0.77 | 1.51 | 135 | 1.50 | 4.25 | 18.2 | 165k |  |  |  |  |  | 0 | 0 |
| 3 | quarter-valkey | 4M | Yes | 100.0 | 0.91 | 1.77 | 3.62 | 1.68 | 4.61 | 18.6 | 215k |  |  |  |  |  | 0 | 0 |
| 3 | older | 0.2M | Yes | 100.0 | 3.25 | 7.36 | 15.3 | 6.27 | 10.9 | 22.2 | 9k | 5.422 | 1.233 | 1.38 | 1.607 | 0 | 0 | 0 |
| 3 | older | 1M | No | 100.0 | 6.97 | 20.4 | 35.8 | 28.3 | 35.3 | 23.1 | 43k | 1.467 | 0.265 | 0.423 | 1.844 | 58 | 0 | 0 |
| 3 | older | 5M | No | 88.2 | 78.3 | 2007 | 2007 | 2007 | 2007 | 28.7 | 153k | 0.928 | 0.03 | 0.074 | 1.674 | 0 | 192,376 | 1,033,233 |
| 3 | first | 0.5M | No | 100.2 | 15.0 | 44.5 | 57.6 | 44.3 | 42.0 | 27.5 | 18k | 4.752 | 1.08 | 0.914 | 1.114 | 49 | 0 | 0 |
| 3 | first | 5M | No | 93.9 | 117 | 2007 | 2007 | 2007 | 2007 | 30.5 | 154k | 0.998 | 0.029 | 0.074 | 1.022 | 465 | 128,194 | 1,357,802 |
| After | full-light | 0.3M | No | 100.0 | 1.65 | 2.83 | 3.33 | 2.81 | 11.5 | 15.6 | 19k | 3.612 | 0.853 | 0.295 | 1.159 | 0 | 0 | 0 |
| After | full-light | 1M | No | 100.0 | 2.14 | 3.63 | 4.35 | 3.55 | 18.3 | 20.1 | 50k | 2.672 | 0.375 | 0.166 | 1.192 | 0 | 0 | 0 |
| After | full-light | 2M | No | 100.0 | 2.51 | 4.32 | 5.41 | 4.32 | 22.7 | 21.0 | 95k | 2.45 | 0.182 | 0.089 | 1.109 | 0 | 0 | 0 |
| After | quarter-light | 1M | Yes | 100.0 | 0.94 | 1.37 | 1.62 | 1.33 | 5.18 | 7.5 | 134k | 2.216 | 0.112 | 0.047 | 1.049 | 0 | 0 | 0 |
| After | slice | 0.5M | Yes | 100.0 | 1.05 | 1.82 | 2.17 | 1.81 | 8.77 | 14.5 | 35k | 2.722 | 0.298 | 0.265 | 1.143 | 0 | 0 | 0 |
| After | slice | 2M | No | 100.0 | 1.85 | 3.20 | 3.90 | 3.15 | 17.4 | 16.7 | 120k | 2.301 | 0.072 | 0.106 | 1.119 | 0 | 0 | 0 |
| After | slice | 4.17M | No | 99.9 | 4.67 | 9.54 | 12.6 | 10.3 | 35.3 | 18.0 | 231k | 2.169 | 0.022 | 0.034 | 1.185 | 1 | 0 | 0 |
| After | failure | 4M | No | 100.0 | 3.76 | 12.0 | 18.4 | 15.4 | 51.2 | 21.5 | 182k | 2.3 | 0.065 | 0.036 | 1.107 | 0 | 0 | 0 |

## The model

A model of the same traffic ran at the end of each round, for 3 s at each rate. It has real processes, sockets and tables, but no recovery, leases or shifts, and its writes change nothing. So it is a floor for the cost. It is not in this repository.

| Rate | p50 | p99 | p99.9 | p99 of updates |
|---|---|---|---|---|
| 5M | 1.38, 1.36, 1.36 | 2.36, 1.82, 2.06 | 13.9, 2.2, 6.6 | 9.9, 9.1, 9.9 |
| 12.5M | 3.40, 3.34, 3.32 | 7.10, 4.66, 4.86 | 15.2, 6.1, 15.0 | 21.5, 15.0, 16.7 |

It makes as many verbs for a lookup as the store does, 2.1 to 2.3, and carries three times the rate within 10 ms.

## The rehearsal

Commit `2ba51c80` ran once in another sitting on the same kind of machine. A cell has each rate with its p99, and bold marks a pass. "Withheld" is the CPU time for which the machine waited for its host.

| Run | Length | Results | Withheld |
|---|---|---|---|
| Port | 3 s | 5M: 79.9, 6M: 20.1, 6.5M: 21.9, 7M: 533, 8M: 627 | 9.8 s, with the next row |
| Full shape | 3 s | **5M: 9.0, 6M: 9.2 and 9.5**, 7M: 20.5 | |
| 0.3.0 | 6 s | 0.5M: 11.4, 1M: 13.4, 5M: 2007 | 2.4 s, with the next two |
| First version | 6 s | 0.1M: 28.2, 0.5M: 35.6, 5M: 2007 | |
| Model | 3 s | 5M: 1.86, 8M: 2.90, 10M: 3.62, 12.5M: 4.58 | |
| Kill at 4M | 40 s | 15.2 in the first 2 s, and 15.6 in the repair. Updates had 305 and 60. No update failed, but 89 auctions did. | 0.9 s |
| Quarter scale | 6 s | **1M: 1.37** | 0.5 s, with the next two |
| Pool slice | 6 s | **0.5M: 1.89**, 2M: 3.33, 4.17M: 10.2 | |
| One ledger, 20,000 hot budgets | 10 s | 520,164 increments with ids a second, with a p99 of 29.8. None failed. The worst lag was 1.26 s. | |
| Valkey, 10M keys, 12 primaries | 3 s | **3.5M: 9.0**, 4M: 10.6, 4.5M: 33.0 | 9.8 s, with the next two |
| 16 primaries on 20 cores | 3 s | 3.5M: 11.5, 4M: 10.8, 4.5M: 356 | |
| 6 primaries with 3 I/O threads | 3 s | 3M: 2179, 4M: 4358 | |

In the port's run at 5M, which came first, owners answered 11% of the lookups. The rule for routes changed afterwards.

## Earlier trials

These were single runs on `ad65f356`, of 3 s unless marked. They set the rates and the splits of cores above.

| Run | Results | Withheld |
|---|---|---|
| Quarter scale, 10M keys | 4M: 6.0, 4.5M: 4.8, 5M: 2.6, 5.5M: 3.7. This was the disturbed part. At other times 4M had 1.5 to 1.7, and 5M 1.6 to 2.8. | 28.8 s, with the next three |
| `auction-ids` | 2.7M: 2.1, **3.2M: 1.8, 3.6M: 2.0**, 4M: 3.0 | |
| The same with `--ledger 2` | **2.7M, 3.2M, 3.6M and 4M: 1.7 to 2.0** | |
| `auction-hashes` | **3.6M: 1.8**, 4M: 2.1 | |
| `rewrite`, 8 s | **1M, 2.5M, and 3.6M: 1.9**. No update failed. | 5.0 s, with the next two |
| Port | **3M to 5M**, with 5.7 at 5M | |
| Valkey, 16 primaries, 40 generators | **3M: 8.1**, 3.5M: 10.1, 4M: 15.9 | |
| Full shape | 0.3M: 3.0, 1M: 3.9, 5M: 7.7, 6M: 10.0 and 22.4, 7M: 115. None is within 2 ms. | 17.5 s |
| Valkey at quarter scale | With 15 primaries **2M to 4M** (2.0 at 4M), although 1M and 1.5M failed. With 8, **2.5M**. | 5.4 s |
| Valkey at full shape, 12 primaries, 20 s | 3M: 7.7, 3.5M: 25, 4M: 451 | 7.2 s |
