# Checking the promises after the last fixes

Date: 2027-01-08

All of this ran on one machine with 32 cores, often with other checks beside it. Commit `0cfe607` has the last fix. It differs from `b9c4303` in the product only by [one change to the Redis port](../bugs/redis/stalled-key-costs-hs-mget.md#a-deadline-between-a-keys-two-answers), which this check called for.

No check found a wrong answer or a lost write, beyond the README's known issues.

## Records of clients' requests

A tester who wrote none of the code made 20 runs of about a minute on `b9c4303`. Its checkers caught all of 24 errors that it planted.

| What was checked | Under what | Count |
|---|---|---|
| Each key's order, the finality of `UNKNOWN`, and scans | 215 episodes of kills, pauses, cuts, damage in one replica, wrong and frozen clocks, a full pool, large values, slow links and old folders | 7.97M operations, 1,238 scans |
| Repeats of ids, and expiry | The same, and 24 more faults | 2.9M repeats, 434,525 reads of expiring keys |
| No overdraft, and whole dumps | 25 faults, 20 restarts and an overload | 386,623 spends, 63 dumps |
| Overload | 20 KB values on links of 20 MiB/s | 70,675 `TRYAGAIN`, no `UNKNOWN`, no eviction, at most 249 MiB a node |

Another tester's check of four embedded nodes ran on `0cfe607`, with 37 faults, 36M reads and 1.07M writes, and found nothing.

What they did not show:

- One stall took 2,083 ms, in the run that mixed damage, slow links and wrong clocks. It was not traced.
- An `HS.MGET` with 10 ms took up to 14 ms under faults and 42 ms under overload, timed in a Python client on a busy host. That may be the client's delay or the [known one](../bugs/library/await-misses-deadline.md).
- The load was too light to make a hot shard move. Coordinators' disk faults, and slow links between nodes, were left out.

## The simulator

On `b9c4303`, none of the first 20,000 seeds failed. Nor did any of the first 1,500 with each of `--damage`, `--damage-tables`, `--freeze` and `--scarce`. The regression seeds are among the tests.

## The fault scenarios

On `0cfe607`, the 47 short scenarios, nine long ones and `lean/no-shards.toml` each passed their one run, with their limits on time. Beside much heavier work, four short ones had been `LATE` on an earlier commit.

`soak` ran twice, with the same limits.

- On `b9c4303` it **failed**, beside CI and the search of seeds: its clients overwrote the pool 9.97 times, and it requires 10. Its 20.2M operations were right, none ended as `UNKNOWN`, and no role grew by more than 5%.
- On `0cfe607` it passed, with less work beside it. It overwrote the pool 13.5 times in 23.2M operations, none ended as `UNKNOWN`, and memory stayed flat.

## The scripts that first showed the bugs of 0.2.0

On `0cfe607`, 103 of the 104 hold. The other cannot set its case up, since the shard that it needs stalled is now recovered at once. Without that condition it fails on 0.2.0 and holds now.

Three depend on the machine's load or on a race:

| Script | What was seen |
|---|---|
| A key with millions of ids, after a move | It failed on `b9c4303` and held on `0cfe607`. It is a [known issue](../bugs/writes/ids-refused-after-a-move.md). |
| A key that an `HS.MGET` names twice | It failed in some runs on `b9c4303`, which led to the last fix. |
| Large reads beside a small one | Its control failed once, with a wait of 0.74 s against 0.5, beside six other scripts and `soak`. Three more runs of it and of its control held, as they did on an earlier build. |

The other controls hold, apart from that of the script that cannot be set up.

## The demo

It answered every lookup rightly at 500,000 a second. Beside `soak` it missed its limit of 2 ms, with a p99 of 2.2 ms after a shift.
