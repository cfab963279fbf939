# Narrower excuses in the fault runner and the simulator

Date: 2027-01-10

A review of the tests since 0.3.0 found two excuses that covered far more than their causes.

## Evictions

With `--excuse-pauses`, one pause of the host of 100 ms left `evictions` unjudged for the whole run. The runner now knows between which two looks at the status each eviction happened, and excuses only those in the aftermath of such a pause.

## Errors in the simulator

One shard that awaited `accept-loss`, or one unreadable record, excused errors on every key, and a plan with an operator excused `DATALOSS` at any time. Each error now carries its key's shard.

| Error | Its excuse |
|---|---|
| `DATALOSS` | That shard has a loss in the map, then or later. |
| `TRYAGAIN` for a lone former table | It is that shard's table, at that time. |
| A failure under fixed cuts | That shard has a record with no good replica in reach. |
| Any | Both replicas of something were destroyed. This still covers every key for the rest of the run. |

Our first draft asked that the map show the loss at the time of the error. About 10 of 117 seeds failed, since a steward refuses before its report is committed. So `DATALOSS` is judged at the end of the run.

Seed 700025 with `--damage` then failed, because no node served every key under its cuts. One had, but two keys were hashes, and the check took `WRONGTYPE` for a failure. It now counts as the answer that it is.
