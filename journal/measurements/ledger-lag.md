# A ledger's lag at 520,000 spends a second

Date: 2027-01-08

[One run](figures-release-4.md) had lagged by 1.26 s, where a change must be on disk within 1 s. **The ledger was short of CPU.** On [a core of its own](#a-core-of-its-own) it keeps up.

## The runs

One release build of `367fd2cc`, with a change to the verdict on crowded pools, ran six times on 24 cores of a 32-vCPU AMD EPYC. There the ledger shares one core with the three coordinators.
Each run had both of these commands, and every second run gave the latter `--ledger`.

```sh
shape='--nodes 10 --memory-servers 3 --cores 24 --ageing 1'
tools/bench/ledger-lag hotshard $shape --keys 400k --memory 4GiB --node-memory 1GiB --rate 52k --duration 10
hotshard bench auction-ids $shape --keys 10M --rates 2.7M,3M,3.3M,3.65M,4M,4.4M --duration 4 --warm-up 1
```

No update failed, no answer was wrong, and the first command's feed had no gap. The last three columns are of the storing thread, in the second before the worst lag.

| Run | Seconds that the CPUs waited for the host | Increments with ids a second | Median lag, s | Worst lag, s | Ran | Waited for a core | Waited for the disk |
|---|---|---|---|---|---|---|---|
| 1 | 0.32 | 519,890 | 0.10 | **3.31** | 18% | 70% | 3% |
| 2 | 0.24 | 519,918 | 0.08 | 0.50 | 17% | 75% | 3% |
| 3 | 0.25 | 520,204 | 0.08 | 0.35 | 15% | 50% | 3% |
| 4 | 0.27 | 519,496 | 0.08 | 0.32 | 16% | 61% | 0% |
| 5 | 0.29 | 520,282 | 0.08 | 0.30 | 18% | 32% | 3% |
| 6 | 0.38 | 519,602 | 0.09 | 0.36 | 15% | 71% | 7% |

The first run had stored only 5.59M changes by its end, and the others 6.28M. It was the first on a fresh machine, so memory that had never been touched may have cost it more. We did not check that.

This is the p99 of `auction-ids` in milliseconds, over the run or after a shift, whichever is worse. Bold figures passed.

| Rate | No ledger: runs 1, 3 and 5 | A ledger: runs 2, 4 and 6 |
|---|---|---|
| 2.7M | **1.50, 1.56, 1.62** | **1.53, 1.55, 1.75** |
| 3M | **1.63, 1.57, 1.68** | **1.64, 1.78, 1.64** |
| 3.3M | **1.72, 1.60, 1.90** | 2.45, **1.81, 1.79** |
| 3.65M | **1.73, 1.84, 1.98** | **1.86**, 2.06, **1.78** |
| 4M | **1.89**, 2.43, 3.44 | **1.88**, 2.78, 2.72 |
| 4.4M | **1.96**, 2.83, 2.83 | **1.99**, 3.52, 6.59 |

With and without a ledger, 3.65M is the highest rate that passed most runs. These lasted 4 s and not 40.

## Trials

These had a development build, five nodes and 330,000 to 340,000 increments a second, with the ledger on the coordinators' core.

| Trial | Result |
|---|---|
| The ledger's CPU for a change | About 0.37 µs to read, 0.37 to store and 0.45 to fold. At 520,000 a second that is 0.6 of a core, and the coordinators take 0.3. |
| Folding with a niceness of 10, beside a busy loop on that core | The worst lag was 0.18 and 0.19 s, against 0.28 and 0.22. But folding got 6% of the core and fell behind for good, and blocks are deleted only once folded. It was dropped. The commit "Let a ledger's folding yield to its reading and storing" has it. |
| Another process writes and syncs 1 GB on the same disk. | The worst lag was 0.55 s, against 0.17. So we blamed the disk, which the runs above refute. |

We did not try a fold that waits only while the lag is high.

## A core of its own

On 2027-01-09 the benchmark began to give the ledger a core, as it does every other busy process. Release builds then ran six times on 25 cores of the same kind of machine.
The first command was as above. The second had `--rates 3.3M,3.65M --duration 30`, and `--ledger` in every second run. No answer was wrong, and the first command's feed had no gap.

| Run | Seconds that the CPUs waited for the host | Increments a second | Failed | Worst lag, s | The ledger's CPU for a change, µs | `auction-ids` | p99 at 3.3M and 3.65M |
|---|---|---|---|---|---|---|---|
| 1 | 0.51 | 519,384 | 0 | 0.25 | 0.92 | No ledger | **1.89**, 2.22 |
| 2 | 0.39 | 519,696 | 0 | 0.22 | 0.90 | A ledger | **1.77**, **1.82** |
| 3 | 18.97 | 519,374 | 0 | 0.28 | 0.87 | No ledger | 14.8, 45.8 |
| 4 | 3.23 | 490,819 | 275,588 | 0.31 | 1.59 | A ledger | 9.60, 5.12 |
| 5 | 0.68 | 515,907 | 39,722 | 0.28 | 1.14 | No ledger | 3.07, 6.50 |
| 6 | 0.82 | 518,556 | 10,235 | 0.25 | 1.15 | A ledger | 3.12, 2.75 |

The median lag was 0.07 or 0.08 s. The ledger took under half of its core in the first three runs, and at most four fifths.

From the third run on the host was disturbed. The same work took a quarter more CPU even in runs 5 and 6, whose waits were short. So only the first pair of `auction-ids` passed a rate, and there the ledger cost nothing.
We did not find out why increments failed in the last three runs. The ledger was not behind then, and no write waits for it.

Folding was 40% of the ledger's work, with an allocation and a SipHash for each change. It now overwrites a key's row in place, and hashes with `foldhash`. **No gain showed**, since the runs differ by more.
The old fold ran just before the new in runs 1, 3 and 5. It took 1.00, 0.85 and 1.16 µs, and lagged by at most 0.21, 0.16 and 0.23 s. In run 5 it had 61,365 failed increments.

## The failed increments, and a profile

The increments failed in the first command, and not in `auction-ids`. [Their origins had refused them](../bugs/overload/bursts-shrank-the-quota.md).

We then profiled a development build at 47,000 changes a second, on busy cores. Of 975 samples, reading had 35%, folding 31% and storing 29%.
The largest item was the fold's search for a key's row, at 8%. No other function had over 4% in its thread, so we changed nothing. What remains is a cost of 0.9 to 1.6 µs for each change, which the docs now give.
