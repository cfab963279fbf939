# Limits of a few milliseconds are missed on crowded cores

Date: 2027-01-09

**This bug is open.** CI found it. Each scenario below marks the limits in its row as known issues, and all its other limits still fail CI. Every answer is right.

| Scenario | Limit | Seen without the host's pauses |
|---|---|---|
| `sharer`, `cut-off-sharer` | A hot write takes 20 ms. | [21.8](../../measurements/margins-of-the-scenarios.md) and [23.9 ms](../writes/writes-wait-for-a-silent-reader.md) on eight cores, and [32 ms](../../design/lookups/a-ceiling-on-the-period.md) on four |
| `silent-owner` | Auctions have a p99 of 9 ms in a pause. | [9.6 ms](../../measurements/margins-of-the-scenarios.md) on four cores |
| | 1% of keys are late after it. | [1.2](../../design/lookups/a-ceiling-on-the-period.md) to [6%](../../design/testing/limits-on-time-in-ci.md) |
