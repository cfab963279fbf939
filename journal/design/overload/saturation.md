# Short rounds in saturation

Date: 2027-01-08

## The problem

Ten nodes and three servers on three cores completed 600,000 lookups a second when offered that. Offered 1M they completed 300,000 to 350,000.

A trace of each node showed where the rest went. A node that had a seventh of a core needed 40 to 120 ms for a turn, since a round began up to 2,048 keys and 1,024 writes.
Writes then needed the long lag, so read leases arrived 600 ms old, of their 800. A batch takes several turns, and its lease ran out meanwhile.
All its answers were taken back and asked of the stewards again, which costs far more. Half of all lookups went that way.

## Options

Runs of `auction` for 3 s with 400,000 keys, in a build with debug assertions, whose peak was about 700,000. They are single runs on a busy host, so only large differences count.

| Option | Thousands of lookups completed, of 1M offered | Of 2M |
|---|---|---|
| None | 513, 263, 399 | 126, 272 |
| The long lag is 300 ms, and not 500. | 661, 501 | 320 |
| Rounds always take 512 keys and 32 writes. | 649 | 594 |
| Both of those | 751 | 672 |
| While the pool queues for 10 ms, rounds take 512 keys. | 440 | 146 |
| The same, and 256 writes | 386 | 164 |
| The same, and 64 writes (chosen) | 755 | 668 |

We had expected the limit on keys to be enough. But a write costs as much as several lookups, so writes then took the whole turn. The lag was left alone, since writes on a slow server need it.
The last row also has a cheaper reader, and the coordinators' folders in memory, so it overstates the gain over the two rows above it.

The pool's queueing serves as the sign because it includes the node's own lateness in reading replies, and is far below 10 ms at any rate that passes.

On a later version, which kept up with 1M, the same cluster completed 1.08M of 2M and 0.94M of 4M. The generators' own work for refused requests is part of that fall.

## Evictions

With eight nodes on two cores and 400 pipelines of 1,000 puts, some turns took 470 to 730 ms, and two runs of seven evicted healthy nodes. The largest item in a profile of long turns was
`start_round`, which refused up to 20,000 writes that had been admitted in one burst. A saturated origin now refuses on arrival once a window of writes waits.
Nine runs then had no eviction and no `UNKNOWN`.

That makes it rarer, but it is no cure, so the issue stays listed. Nothing bounds how long the thread that renews the lease waits for a core.

## Shedding after a pause

`silent-owner` at times had two batches late after a pause. We could not make that happen but by pauses of the host, in 60 pauses of an owner. One run did shed a batch with no overload.
By reading, the average of the round trips takes over 30 ms to forget one that spans a pause, which counted as a lasting queue. Queues that do not grow now begin no shedding.
[Page faults](../space/twins.md#auctions-during-a-repair) are the other likely cause.

Later, on cores that other programs also used, we listed every late batch of `silent-owner` with its times. In one run most of those after a pause had been refused within 3 ms, for up to 400 ms, by nodes with four auction clients each.
The window had fallen to its least of 64 lookups, which dates from when a lookup took 8 µs. A node now takes batches until it has 256 under way, whatever its window.
One run on cores of its own was late with nothing shed (1.6% of a window's keys, against 1%), so that is not the only cause.

## What was not merged

Shedding keeps queues to a third of a hurried batch's time, far below saturation, so short rounds cannot replace it. The stalled jobs, the backlog and the large reads bound other things, and are as they were.
