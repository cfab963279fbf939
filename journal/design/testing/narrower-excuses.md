# Narrower excuses in the fault runner and the simulator

Date: 2027-01-10

A review of the tests since 0.3.0 found two excuses that covered far more than their causes.

## Evictions

With `--excuse-pauses`, one pause of the host of 100 ms left `evictions` unjudged for the whole run. The runner now knows between which two looks at the status each eviction happened, and excuses only those in the aftermath of such a pause.

## Errors in the simulator

One shard that awaited `accept-loss`, or one unreadable record, excused errors on every key, and a plan with an operator excused `DATALOSS` at any time. Each error now carries its key's shard.

| Error | Its excuse |
|---|---|
| `DATALOSS` | That shard has a loss in the map at some time of the run. |
| `TRYAGAIN` for a lone former table | It is that shard's table, at that time. |
| A failure under fixed cuts | That shard has a record with no good replica in reach. |
| Any | Both replicas of something were destroyed. This still covers every key for the rest of the run. |

Our first draft asked that the map show the loss at the time of the error. About 10 of 117 seeds failed, since a steward refuses before its report is committed. So `DATALOSS` is judged at the end of the run. Ending the excuse at the acceptance failed one seed of a script, so it lasts, as the refusal of ids after a loss does.

Seed 700025 with `--damage` then failed, because no node served every key in time under its cuts. We first blamed two hashes, whose `WRONGTYPE` the check took for a failure. That was a fault too, but not this one.
The answer came 33 ms late, as it waited for a record that was out of reach. So while some shard lacks a record, the other shards must be served by the batch's deadline, which is up to 0.5 s later.

Seed 700399 had failed before any of this. Under its cuts a server was given up that had the only good replica of a damaged log, and the recovery rightly waited for it. The check of the group allowed for that, but the check of the keys did not. It now excuses those shards alone.
