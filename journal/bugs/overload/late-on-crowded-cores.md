# Limits of a few milliseconds are missed on crowded cores

Date: 2027-01-09

**This bug is open.** CI found it. Each scenario below marks the limits in its rows as known issues, and all its other limits still fail CI. Every answer is right.
[The counts](../../measurements/counts-of-the-scenarios.md) have the latest runs.

| Scenario | Limit | Seen without the host's pauses |
|---|---|---|
| `sharer`, `cut-off-sharer` | A hot write takes 20 ms. | [21.8](../../measurements/margins-of-the-scenarios.md) and [23.9 ms](../writes/writes-wait-for-a-silent-reader.md) on eight cores, and [32 ms](../../design/lookups/a-ceiling-on-the-period.md) on four. Only the 23.9 came after the last fix. |
| `silent-owner` | Auctions have a p99 of 9 ms in a pause. | [9.6 ms](../../measurements/margins-of-the-scenarios.md) on four cores |
| | 1% of keys are late after it, in each of two windows. | [1.2](../../design/lookups/a-ceiling-on-the-period.md) to [6%](../../design/testing/limits-on-time-in-ci.md). Those entries do not say which window it was. |
| `slow-node` | 1% of keys are late. | 1.2 and 1.4% on four cores |
| `slow-server` | 1% of keys are late, and auctions have a p99 of 10 ms. | 1.4 and 2.6%, and 10.4 ms, on four cores |
| `crowded-slow-server` | 1% of keys are late. | 2.5 and 4.2% |
| `crowded-double-failure` | Auctions have a p99 of 10 ms, and no write is refused. | 12.1 and 12.5 ms, and 3 and 1,303 `TRYAGAIN` |

The last two put the whole cluster on two cores, and are not in CI.

## Where the time goes

We listed the late auctions of one failed run each of `slow-node` and `slow-server`. They came in a few bursts of up to 200 ms, at several nodes together, at no fixed time after the fault, and mostly beside no pause of the host.
Most lacked all their keys, and not only those of the slow part. A run of `crowded-slow-server` had 1.8% of its keys late before any server was slow.
So we infer that threads wait for a core, as they were [seen to do in a repair](auctions-late-in-a-repair.md). We did not find what begins a burst, and did not trace the refusals.

The misses of `sharer`, `cut-off-sharer` and `silent-owner` did not come back in the latest runs, so they are still not traced.

## A request of 2.3 s

In one of eight runs of `overload-and-losses` on four cores, a pipeline of two commands on hashes took 2,328 ms, or 2,093 without the host's pauses. Two memory servers were down, and no other request at that node took over 1,870 ms.
So we suspect that the port, which 48 other connections flooded, took those commands half a second late. That was not shown. The scenario marks its limit of 2 s as a known issue, and no other scenario does.
