# Ownership stood still on a slow host

Date: 2027-01-09

**Found by** the scenario `tight-memory`, which twice saw no shard turn owned on a busy host.

We logged each shard's heat in each of the planner's turns, in three runs on four busy cores. In the 15 s of load, no run made a swap. A node's hottest pooled shard showed about 200 to 600 requests a second, and its coldest owned one 50 to 200.

**Causes.**

- A reader noted one lookup in 31 at any rate, and a difference had to clear four deviations of that sample over 0.7 s. So a pooled shard with under 710 lookups a second could not displace even an idle one.
- A lookup that ran out of time made no heat. The scenario's hot reads have 2 ms, and in the failed runs about 185,000 lookups went unanswered. So the hot keys cooled as the host got busier.

| Option | Verdict |
|---|---|
| Also judge over a longer time. | Not built. The hot keys last 4 s, and after a shift the longer view would favour shards that have cooled. |
| Count every lookup. | Not built. It costs a map's update for each, and reports would list nearly every shard. |
| **Note about 128 lookups for each report, and at least one in 31.** | Chosen. A node with over 40,000 lookups a second samples as many as before. The planner takes a report's least count for its stride, so no message changes. |
| **Count the lookups that time out in the reader.** | Chosen. Those that are shed or never begin still make no heat. |

The gaps between samples are now random, since a short stride would keep step with batches.

**A wrong guess** was that four deviations would still do. `the_chance_in_a_sample_of_few_lookups_changes_no_ownership` failed, because few samples had made the rule stricter than it looked. It now takes 4.5.
These are the false swaps in ten minutes, in a numerical model of 1,020 equal shards.

| Samples a second for each shard | 3 | 13 | 25 | 50 | 100 | 200 |
|---|---|---|---|---|---|---|
| 4 deviations | 0 | 8 | 27 | 70 | 91 | 0 |
| 4.5 | 0 | 0 | 0 | 5 | 2 | 0 |

**Result.** In turn on four busy cores, the scenario saw 0, 3 and 0 shards turn owned before, and 22, 12 and 11 after. It was not run with either change alone.
Without the denser sample, `ownership_follows_a_shards_share_of_the_lookups_at_low_rates_too` fails at 10,000 lookups a second. A test of the reader fails without the other change.

**Cost.** Where all readers note one in 31, a shard needs 900 lookups a second to displace an idle one. No benchmark was run.

## What the scenario counts

Its monitor sees only the net change of pooled shards between polls, 250 ms apart. It saw 0 to 2 where 15 to 24 shards had turned owned, all of them while tables grew in the first load.
An exact count would therefore have passed with this bug, so the monitor stays as it is.

## The other limits

We ranked each `[require]` limit of the short scenarios by its worst figure in two or three reports. Counts of the evictions and lost servers that a script causes sit at their limits by design, as do counts that must be zero.

| Scenario | Figure | Limit | Worst |
|---|---|---|---|
| `full-pool` | Least fill | 192 MiB | 196.1, and 194.5 in four more runs on four busy cores |
| `long-packets-dropped` | Most evictions | 4 | 3 |
| `repair` | Bytes repaired | 200 MB | 301 |
| Four overloads | A node's memory | 512 MiB | 321 |
| `overload-reads` | Least late share | 0.5 | 1.0 |
| `oldest-cut-from-pool` | Overwrites of the pool | 1 | 2.2 |

`full-pool` is thin, and nothing was changed for it. By the rules, its pool is crowded at 208 to 211 MiB. We estimate that other clients' data and the records' headers take 17 of those, so its margin is about what stewards take before the leader stops them.
More would have to come from the [room for ids](../space/ids-fill-a-crowded-pool.md) or the reserve.
