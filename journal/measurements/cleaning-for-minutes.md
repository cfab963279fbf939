# Cleaning for minutes

Date: 2027-01-08

The questions were whether anything builds up in a long run, and whether a put brings under 0.6 relocations at 60% live. The runs had eight cores of a busy Xeon VM.

| Run | Commit | Bytes moved for each that was stored | Refused writes |
|---|---|---|---|
| `auction`, 4M keys, 8 nodes, 6 servers, 800,000 lookups a second, 6 times 40 s | About cd686b38 | 1.03 to 1.08 | None |
| `auction`, 8M keys, 4 nodes, 3 servers, overloaded by 2M, 8 times 20 s | About 7f8a1e0d | 0.70 to 0.80 | 0 to 5% |
| `rewrite`, 8M keys, 4 nodes, 3 servers, 200,000, 3 times 25 s | About cd686b38 | 0.74, 0.43 and 0.33, so not yet steady | None |

**Nothing built up.** The first run wrote its pool over four times. No index was walked, and the auctions' p99 was 3.4, 8.2, 3.3, 4.8, 3.8 and 6.0 ms.
A tenth of a second had 8,400 relocations at the median and 12,000 at the 99th percentile. The eight generators' processes grew by 31 MB together, and the coordinators by 12 MB.

**The aim of 0.6 is missed at these sizes**, and longer runs do not help. The reserve and the lead kept 10 to 15% of the first pool free, and 6% of the second.
By [the formula](../design/log/cleaning-inventory.md), 0.6 needs under about 4% for those and the open segments together. A pool for 4 billion keys has about 2%, which gives 0.55. That is arithmetic.

We left the reserve and the lead as they are. With 40 bidders the least headroom [was already](../design/log/cleaning-trickle.md) about what a failover uses,
and 0.15 fewer relocations for a put would save about a tenth of a core there. Both are estimates.
