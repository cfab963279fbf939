# Bugs: log

These bugs are about the log of records, and its cleaning. The [design](../../design/log/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [blank-replica-ends-a-log](blank-replica-ends-a-log.md) | 2027-01-07 | A replica that was all zeros was taken for an empty log. |
| [damage-that-nobody-did](damage-that-nobody-did.md) | 2027-01-07 | 566 damaged records that nobody had damaged. |
| [damaged-batch-ends-a-catch-up](damaged-batch-ends-a-catch-up.md) | 2027-01-07 | A damaged batch cut a stale table's catch-up short. |
| [damaged-batch-ends-the-log](damaged-batch-ends-the-log.md) | 2027-01-07 | A damaged batch was taken for the end of the log. |
| [damaged-batch-frees-a-segment](damaged-batch-frees-a-segment.md) | 2027-01-07 | A damaged first batch got a live segment freed. |
| [damaged-record-stalls-rounds](damaged-record-stalls-rounds.md) | 2027-01-07 | A damaged record and an absent server stalled every cleaning round. |
| [expiry-starves-cleaning](expiry-starves-cleaning.md) | 2027-01-07 | Keys that kept expiring stopped cleaning and repair. |
| [old-bytes-block-a-catch-up](old-bytes-block-a-catch-up.md) | 2027-01-07 | Old bytes in a reused segment stopped a catch-up for good. |
| [retries-wedged-the-log](retries-wedged-the-log.md) | 2027-01-07 | Retried appends used up the segments for good. |
| [ruined-record-was-tryagain](ruined-record-was-tryagain.md) | 2027-01-07 | A record with no good replica was TRYAGAIN for ever, and nothing was said to be lost. |
| [silent-origin-held-a-fast-log](silent-origin-held-a-fast-log.md) | 2027-01-07 | A silent origin still held a fast log back, and three tests had been loosened. |
| [silent-origin-held-the-log](silent-origin-held-the-log.md) | 2027-01-07 | One cut-off node made the pool full. Partly replaced by [silent-origin-held-a-fast-log](silent-origin-held-a-fast-log.md). |
| [silent-origin-holds-back-twice-the-log](silent-origin-holds-back-twice-the-log.md) | 2027-01-07 | A silent origin held back twice as much of the log as it had to. |
| [wiped-last-batch](wiped-last-batch.md) | 2027-01-07 | A wiped last batch in one replica passed for the end of the log. |
| [wiped-segment-loses-writes](wiped-segment-loses-writes.md) | 2027-01-08 | A wiped segment lost a dead node's last writes. |
| [slow-search-abandons-rounds](slow-search-abandons-rounds.md) | 2027-01-10 | A slow search for an awaited slot's record gets each round abandoned. |
