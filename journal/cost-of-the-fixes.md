# What the fixes cost

Date: 2027-01-07

The fixes since 0.2.0 were measured together, at commit `ab4d038`. [Performance](../docs/performance.md#the-present-version) has the runs and their method.

The median lookup takes twice as long: about 5 ms against 2.4 ms at 1M lookups a second. With 40 bidders, 0.2.0 passed all three runs at 3M. Now two of three pass at 2M, and none at 3M.

No run separates the fixes. We take most of the cost to be the [proof of membership](bug-frozen-node-stale-reads.md), which adds a round trip to every lookup, also to one that a copy answers.
We kept it, because without it a frozen node gives wrong answers about money.
