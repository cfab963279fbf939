# What the fixes cost

Date: 2027-01-07

The fixes since 0.2.0 were measured together, first at commit `ab4d038`. [The last section](#the-later-commit) has the method, and the runs of the later commit.

The median lookup takes twice as long: about 5 ms against 2.4 ms at 1M lookups a second. With 40 bidders, 0.2.0 passed all three runs at 3M. Now two of three pass at 2M, and none at 3M.

No run separates the fixes. We take most of the cost to be the [proof of membership](../bugs/clocks/frozen-node-stale-reads.md), which adds a round trip to every lookup, also to one that a copy answers.
We kept it, because without it a frozen node gives wrong answers about money.

At `d75bdb6`, writes wait for a proof too, turns have a budget, and each append has a footer. The median lookup at 1M went from 5.0 to 5.3 ms, and its p99 from 8.0 to 8.5. The p99 at 2M went from 9.7 to 11.2 ms,
so only 1M still passes. The p99 of updates at 1M is 16.3 ms, against 8.9 for 0.2.0. Again no run separates the fixes.

At `faa0bff`, frames between nodes are 8 bytes longer, requests can wait for a memory server's clock, and long batches start in slices. The medians of three runs at 1M were a p50 of 5.34 ms, a p99 of 8.64 ms and 16.6 ms for updates.
Those of `d75bdb6` were 5.31, 8.51 and 16.3, so these fixes cost no more than runs vary. At 3M the p99 went from 13.1 to 14.3 ms, but that of 0.2.0 also rose between the two sittings, from 7.4 to 8.6.

At `49b7a26`, with the last fix in, frames between nodes are 8 bytes longer again, and a segment is footed before its first append. The medians at 1M were a p50 of 5.18 ms, a p99 of 8.26 ms and 16.2 ms for updates,
against 2.45, 4.25 and 8.4 for 0.2.0. So these too cost no more than runs vary. Two of three runs passed at 1M, one at 2M and none at 3M, where 0.2.0 passed two.

## The later commit

These runs are of `hotshard bench auction --nodes 40 --memory-servers 12 --keys 5M --duration 10`, on one machine with 32 hyperthreads of an AMD EPYC.
Commit `49b7a26` and 0.2.0 ran three times in turn. Times are in milliseconds, and a run passes with a p99 within 10.

| Lookups a second | p50 of 0.2.0 | p50 of `49b7a26` | p99 of 0.2.0 | p99 of `49b7a26` |
|---|---|---|---|---|
| 1M | 2.70, 2.45, 2.37 | 5.82, 4.99, 5.18 | 6.08, 4.25, 3.94 | 10.49, 7.87, 8.26 |
| 2M | 3.33, 2.75, 2.81 | 6.78, 5.73, 5.98 | 7.93, 5.05, 5.25 | 12.35, 9.73, 10.24 |
| 3M | 4.38, 3.09, 3.10 | 8.26, 7.04, 7.20 | 10.75, 6.82, 6.37 | 15.04, 12.48, 12.80 |

Writes wait for such a proof too. At 1M, the p99 of updates is 17.4, 15.7 and 16.2 ms, against 9.7, 8.4 and 8.2.
In the first pair of runs the CPUs waited 42 and 25 s for the host, and in the others under 3 s.
