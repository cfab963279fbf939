# After a kill at size

Date: 2027-01-10

On [75 machines with a billion keys](../../measurements/the-whole-rate.md), a node and a memory server were killed at 20M lookups a second. Three things went wrong.
We found their causes in the status samples, which come every 3 s, taken apart by steward. **The changes below have [run once](#the-kill-with-these-changes) at that size, all together: no live steward was evicted, but puts stopped for about 46 s.**

## Tables were repaired at 3 a second for each steward

A steward's tables share few servers, so two stewards had about half of the 840 stale ones. Each rebuilt 2.9 a second, with its thread a third busy, and 12 a second once the lookups had ended.
In a run with four stewards of 100M keys each, one had nearly all 863, and rebuilt 2.5 to 2.8 a second.

We had suspected the window of a draft, or the two changes of the map that each table takes. It was the pace alone.
A table of 6 MB counts three times: its image is made, filled and sent. Beside lookups a repair got 250 µs of the full pace in each round, and at least a quarter. Rounds took 2.7 ms, so it got 50 MiB a second, which is 2.9 tables.

That slice protects lookups whose round trips take 0.1 ms. It is now at least four of the shortest round trips, so nothing changes on loopback.

| Two simulated stewards, 4 ms from the pool, tables of 2 MiB | Rebuilt in the second after a server's restart |
|---|---|
| Before | 19 |
| After | 41 |

That second includes noticing the restart. The full pace is 70 MB of tables a second for one steward, so **it is still the pace that binds, and not the link**. A steward with 6 GB of tables on the lost server needs about 90 s.
We did not spread a steward's tables, since its swaps would take more frames. Nor did we count an image of the same size for less, which would double the rate but is not timed beside lookups.

## Nothing was freed for 24 s

One node had no shards, so it was the lightest, and the recovery dealt it 315 of the dead steward's 528. An heir owes every victim until it has counted its new tables.

| Seconds after the kill | Victims freed | Pages that this heir walked in a second | Records that all stewards moved |
|---|---|---|---|
| 0 to 11 | 0 | 1,900 to 5,400 | 17M |
| 11 to 20 | 0 | 5,500 to 6,200 | 0 |
| 20 to 27 | 387 | 6,000, and then it was done | 18M |

It read 2.2 GB while it received 150 to 195 MB a second, so a faster pace would not have helped. The [changes for a slow steward](cleaning-round-a-slow-steward.md) do not help either, since a pass can be cut short only once all is counted.
The burst that followed refused 30,000 to 50,000 writes a second for 9 s.

- **A recovery passes over an heir** that has been dealt twice an even share of the tables, if that is over 64 MiB. In a test with that run's numbers the lightest heir gets 28 shards, where it got 452.
- **The planner fills a node only while it has under 256 MiB of tables to read.** It gave 320 MB a second, which would have rebuilt the same backlog a second later. Moves that relieve a node are not held back.

A drain, and the relief of a late node, still give most shards to the emptiest node at once. With few stewards every heir has much to read: three heirs of 100M keys walked for 25 to 37 s.

## Writes ended as `UNKNOWN`

21,969 of the 22,832 came between 5 and 8 s after the kill, with a million refusals. We had blamed the heirs' loads, but those heirs' round trips stayed at 10 to 25 ms.
The late stewards were those whose memory had no room for all their lists. They walked their whole index at 34,000 to 38,000 pages a second, with threads 97 to 100% busy and round trips of 42 to 273 ms.

An urgent walk is assured a pace that may be more than the thread can do, and a round makes up for 100 ms of lost time. Nothing else ended its part of a turn, so each long turn earned a longer one.
A write takes several turns, and each turn's own budget for writes was spent before they began.

A second run, also before these changes, was worse. Sixteen stewards walked at once, the pool was `Tight` for 30 s, and seven live stewards were evicted for turns of about a second.
Each was among those that walked most in the samples round its eviction. In a shortage a walk is assured 320,000 pages a second, and 100 ms of that takes 0.8 s. We have no profile of such a turn.

A walk now stops after 2.5 ms of a turn, and goes on in the next. It still gets all the time that requests leave. In a test where a page takes 1 ms, one turn had walked all 1,024 pages, and now walks at most 4.

## The kill with these changes

We [repeated the second run's kill](../../measurements/the-whole-rate.md#the-kill-again-with-bounded-walks) once, with the same memory. The median host was less crowded, but the worst were more so: at least four bidders lost over a core where one had, and a ping's p99 was 72 ms against 33.
The pool was 97.7% used before the kill, against 95.2%. No answer was wrong.

| | Before | After |
|---|---|---|
| Live stewards evicted | 7 | None |
| Writes that ended as `UNKNOWN` after the kill | 265,921 | 2,688, all but 111 in the first 2 s |
| The most shards that one heir got | 316 of 393 | 32 of 433 |
| Tables repaired in the first 10 s | 142 | 493 |
| The last table, and the end of repair | 108 s, 108 s | 77 s, 101 s |
| `Tight` | 30 s | 46 s |
| Updates failed | 30% | 44% |

Each change seems to do what it was meant to, but **none cures the `Tight`, and it was longer**. The fuller pool probably explains why it began after 3 s and not 19.
Bounded walks may have lengthened it: in the first 20 s the fastest steward walked 19,000 to 49,000 pages a second, where it had been 43,000 to 61,000 once the walks began. One run cannot tell that from the hosts.

## What is left

[A later entry](lists-beside-the-passes.md) takes up the first two of these.

- **Freeing still waits for the last walk.** The leader withdrew its victims three times in that run, and the pool stayed at 99.5% or more while two to eight stewards finished. More memory for lists should avoid that, but has not been tried at this size.
- **Many moves seem to hold up the cleaner with no fault at all.** Before that kill 5,605 shards moved in 45 s, and nothing was freed for about a minute.
- **A steward does not refuse a write because its own turns are long.** It goes by the pool's round trip. We removed the cause of long turns that we saw, and another would give `UNKNOWN` again.
- Relocations still go ahead of clients' writes in the log, so a burst of them can have writes refused.
- Only memory avoids the walks. Lists take about 20 bytes a key, and get three quarters of what the index, ids and a tenth of the budget leave. With 1.6 GB, stewards of over 440 shards (27M keys) lacked some. A walk holds up all freeing, and takes longer now that it gives way.
- An heir's loader and its walk go through its shards in different orders, so some pages are probably fetched twice. That heir received about 7,300 pages a second more than before, and walked 5,500.
