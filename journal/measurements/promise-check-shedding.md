# Checking the promises after shedding and bulk writes

> Replaced by [promise-check-last-fixes](promise-check-last-fixes.md). That checks a later build.

Date: 2027-01-06

## The question

Since [the last check](promise-check-2027-01.md), nodes shed batches under overload, bulk writes yield, keys expire by timers, tables shrink,
a repair writes one replica of a table, and 10 of 40 nodes are stewards. This check asked whether the [promises](../../docs/promises.md) still hold.

No history had a wrong answer: 129 runs and 766 million operations. As a control, the checker rejected 23 keys of 0.1.0 in `late-writes`.
The first build missed limits in seven scenarios, for two reasons that are now fixed.

## The runs

All were release builds on a 32-core VM, with up to five light scenarios at once. Each scenario ran at most once on a build, and none was changed.

| Build | Scenarios | Load average | Missed a limit |
|---|---|---|---|
| a05d1e7 | 53: all but `soak` and `many-shards` | 22 to 69 | 7 |
| da6d64b | 54: all but `soak` | 12 to 36 | 0 |
| cae8227 | 22: those on overload, and some on cuts, moves and heavy load | 17 to 41 | 0 |

| Scenario | Limit | a05d1e7 | da6d64b | cae8227 |
|---|---|---|---|---|
| `overload` | No `UNKNOWN` | 168 | 0 | 0 |
| `overload-and-crash` | No `UNKNOWN` | 1,065 | 0 | 0 |
| `overload-and-double-failure` | No `UNKNOWN` | 303 | 0 | 0 |
| `overload-reads` | A sweep takes 2 s, and a request 1 s | 5.8 s, and 1.8 s for a request | 0.23 s | 0.21 s |
| `silent-owner` | No `TRYAGAIN` | 6 | 0 | 0 |
| `heavy-server-restarts` | No `TRYAGAIN` | 50,362 | 0 | 0 |
| `forty-nodes-cuts` | No `TRYAGAIN` once it has settled | 33,885 | 0 | 0 |

On a05d1e7 a node that shed batches [refused live writes at once, and started no bulk write](../design/overload/shedding.md). We infer that the held writes then began in a burst with
little time left, and so ended as `UNKNOWN`. The later builds had a quieter host as well as the fixes, and were not run at a load average of 60.

On da6d64b the six `heavy` scenarios served 1.37 to 1.74 million requests a second and recovered within 1.47 s. The two at 40 nodes served 0.94 and 1.09 million
and recovered within 1.65 s. On cae8227 those two served 1.01 and 1.09 million, and recovered within 1.70 s.

| Promise | a05d1e7 | da6d64b | cae8227 |
|---|---|---|---|
| Any request ends within 2 s, in all scenarios | 1.88 s | 1.81 s | 1.81 s |
| `double-failure` recovers within 2 s | 0.52 s | 0.65 s | 0.70 s |
| `silent-owner` has a p99 within 9 ms | 6.2 ms | 1.1 ms | 5.5 ms |
| A write in `cut-off-sharer` takes at most 110 ms | 104 ms | 102 ms | 101 ms |

## What had no scenario

- **A kill while batches are shed.** In the new `shedding-and-double-failure`, nodes shed 3.7 to 4.8 million lookups, and no survivor's client got `UNKNOWN`.
  It recovered in 0.66 and 0.81 s on the later builds. On a05d1e7 a sweep took 9 s, which breaks none of its limits.
- **Scans while tables shrink.** On 9d5c142 a separate script filled and emptied 8 shards four times, and three times killed a node and a server when the tables were due to shrink.
  Of 3,266 scans through all nodes, 52 saw a table's generation change between two pages. None missed any of the 6,000 keys that stayed.
- **A double failure with 65,536 shards.** The new `many-shards` recovered in 0.62 s on da6d64b. In four kills by a separate script, updates stopped for 0.52 to 0.81 s.
  Release 0.1.0 was once seen to stop for over 6 s, but it passes this scenario and stopped for under 0.6 s in that script. So neither shows that fault to be gone.

## What broke no limit

- While writes overload the pool's links, `recovery_ms` was 4.7 to 7.4 s on the later builds. It includes retries after refusals, so recovery within 2 s is still not shown there.
- `overload-and-losses` gave 14 `UNKNOWN`s on da6d64b, and 676 on a05d1e7. It sets no limit on them.
- A pool of three servers with 75% live data has no room to lose one. When one restarted, puts stopped for 4.8, 1.6 and 1.7 s, and 53,189, 900 and none got `OOM`.
  On 43525ae they had stopped for 1.4 s, with no `OOM`. The pool was `Ample` again each time.
- With a server down, all 8 large tables had their second replicas within 12 s. Two had stayed short in the last check.

## Tests that were changed

| Test | Verdict |
|---|---|
| A scan through a repair, the stop that waits 32 s, `accept-loss --wait 8` | Stricter. |
| `separate_generators_merge_into_one_report` | Stricter, since it reads the keys back. But no test now passes `--start-at`. |
| `at_the_bound_new_ids_are_refused…` | Stricter: a repeat must give its first reply, also after a failover. It now repeats after `UNKNOWN`, which it forbade. |
| `long_replies_take_turns…` | As strict. Only its precondition changed. |
| `records_are_cleaned_while_a_table_is_stale` | The same bound, over 24 seeds in place of 4. Any one of them may now be the one that keeps a segment. |
| The model's stewards write while the pool is `Crowded` | Harder on the cleaner. The model does not check that new keys are refused then. |
| 10 stewards, and at most 2 × 410 moves | As strict: that is still twice one steward's share of 4,096 shards. |
| The health of a node that has just joined | It waited for health. It demands it at once again, and passed 5 runs of 5. |
| The scheduler's period | It allowed 1% after 400 rounds. Now it has 100 rounds, and a fixed period is exact again. |
| Repair in an idle pool | Rounds had 28 s to end after the repair, against 10 s before. They take 13 s, and now have 15. |
| The warning about large tables | It was eased from 100 segments to 150, which hid a gap. At 125 to 135 a table stayed short with no warning. Since e8d696d it demands the warning at 120. |
| Shedding takes writes in proportion | It allows 24,000 writes in place of 22,000, since none is refused in the first 250 ms. |

One simulator test could not pass after cbb7580, which renamed the path that it asks for.

## Not checked

`soak`, separate machines, real clock drift, and embedded nodes under the history checker.
