# Less room kept free, and one rule for the links

Date: 2027-01-10

## The problem

With [the room for a failure](room-for-a-failure.md), a rack's loss still failed requests long after the failover. Repair was only half again as fast as in 0.5.0, and small pools moved twice the records.

We had blamed repair, and meant to hold cleaning back while it ran. **That was a wrong guess.** Four racks had a node and three servers each, and took 200,000 puts a second. A trace by the second showed that the worst came after the repair had ended.
Cleaning then moved 3.5 to 4 records for each put, for good, and the pool was `Tight` in a third of the looks.

| Segments left after the loss | Before | After |
|---|---|---|
| Beside the tables | 388 | 388 |
| Live | 266 | 266 |
| The reserve | 38 | 21 |
| Open, by the rule for spares | up to 33 | 17 to 24, counted |
| Live share of a victim | 0.80 | 0.56 to 0.70 |

Greedy cleaning costs about the live data over twice the garbage that lies in sealed segments. So of 122 segments of garbage, each one that is kept free or open counts.

## What changed

| Change | Why | What it gained |
|---|---|---|
| The deep reserve is no longer at least 24 segments. | That was for the copy of a dead steward's tail, which has long been taken from above it. | With the next row, 3.7 to 3.0 relocations for a put after the loss |
| One bound on the head start: 30% of the garbage, unless segments stay under 55% live. | Three bounds went by a figure that counted each relocation since the last survey as new data. Without a bound the cleaner would have kept the freed reserve free. | |
| Spares last 300 ms of puts, but only 100 ms of relocations. Relocations leave the puts' spares alone. | More cleaning meant more spares, and so denser victims. | With the next two, 3.0 to 2.3 |
| The queue may borrow the upper part of the reserve. | That part is cleaning's working room, but using it stopped puts. | The original test of a paused steward passes. It had 12 maps with no room. |
| The head start has the room that the queue has lately taken, and the queue's bound no longer counts moved records twice. | A slow steward keeps victims queued for longer than two passes. | Not measured by itself |
| Twins leave a second of puts, and not a second reserve. The densest segments go first, and those that are as empty as the victims are cleaned instead. | Repair could use only half of the room that was kept for it. | Little in the model: a repair moved 70 to 82 segments in place of 92 |
| Each copier has two twins however scarce room is. | At full shape about 15 were under way, each with one read in a round. | See the runs |
| A victim's lists in the inventory are not purged. | Each was sorted a dozen times as it emptied. | Not measured by itself |

In the coordinators' model of that small pool, a put cost 3.46 relocations before, and under 2.5 now.

## Timed

These are release builds on an EPYC with 32 virtual CPUs. No answer was wrong, and no update ended as `UNKNOWN`.

c41cfefc and 4bc048e0 ran at the same time, each on cores of its own. The virtual CPUs waited 47 to 238 s in a run.

| Set-up | Figure | Before | After |
|---|---|---|---|
| One rack of four killed | Puts failed after the first 2 s, % | 5.2, 7.9, 0.2 | 0, 0, 0 |
| | Auctions failed after the first 2 s, % | 22.8, 20.4, 11.7 | 1.0, 0.7, 0.2 |
| | Puts failed in the first 2 s | 0; 9,813; 13,978 | 0; 625; 1 |
| 6 nodes and 6 servers, 60% live, one of each killed | Relocations for a put before the kill | 1.72, 1.76, 1.90 | 0.70, 0.56, 0.44 |
| | Updates failed | 0, 0, 0 | 0, 0, 0 |
| | Auctions' p99 from 2 s after it, ms | 17.4, 26.9, 21.8 | 7.1, 5.6, 4.9 |

Those relocations are of the first seconds of cleaning, in which the smaller head start is worth most.

The next runs are of `bench auction --nodes 40 --memory-servers 12 --keys 20M --duration 13 --kill-at 4 --warm-up 2 --ageing 4 --tight-deadline`. Each lost 2.2 to 2.4 GB.
0df215ae has only the first two changes, the twins' floor and order, and the copier's window. It ran in turn with 0.5.0.

| Figure | 0.5.0 at 4M | 0df215ae at 4M | 4bc048e0 at 3.2M |
|---|---|---|---|
| The virtual CPUs waited, s | 12.8, 1.2, 6.7 | 1.5, 2.9, 1.3 | **135, 177, 185** |
| Updates failed in the first 2 s | 132,551; 117,195; 28,582 | 0; 0; 0 | 609; 338; 38 |
| Auctions late or failed in the first 2 s, % | 37, 33, 16 | 2.9, 2.7, 1.4 | 7.9, 1.6, 9.9 |
| The same in the rest of the repair, % | 0.5, 0.4, 0 | 0.5, 0.3, 0.002 | 5.0, 2.8, 4.4 |
| Repair from the kill, MB/s | 156, 171, 175 | 327, 322, 315 | 414, 438, 409 |
| Repair after the wait of 3 s, MB/s | 220 to 245 | 490 to 520 | 790 to 875 |

**A failure at full shape still fails auctions.** The last column had a starved host, with a p99 of 19 to 37 ms before the kill, so it does not show what the faster repair costs on a quiet one. There it made auctions fail for as long as it lasted.
Most failures of the first 2 s came in the first half second, while cleaning was at its usual rate. We did not trace them. At 4M some auctions failed before the kill too.

A relocation still takes about 1.1 µs of a steward, against a floor of 0.3. A profile had no large part: about 0.23 µs for finding and logging it, 0.22 for publishing it, 0.2 in the kernel, 0.18 for five copies, 0.11 in the inventory and 0.1 for checksums.

## What failed

- **No limit on twins.** On slow links 32 of them waited for their copiers and held 16 of 126 segments, so puts stopped.
- **Half a second of puts as the least head start.** The other stewards run ahead into half of it, so a pause of 300 ms used up the rest.
- **30% of the garbage in any pool.** In one that was 30% live, the death of all nodes then stopped puts, to save cleaning that costs little.

The test of a paused steward had been given a larger pool, in which cleaning began only in the last 1.5 of its 12 s. It has its first pool again, which is 76% live.

## One rule for the links

The copier's ceiling took any excess over the shortest round trip for a queue. It is now a window under the links' congestion control, which also sets the size of a piece and the number of twins at once.

Relocations had a window of their own kind, with a second one for what clients store, and five cases. They now go by the log's window, which already knows the links: one of it, or four for what the free room calls for.
With two in place of four, the slow links' tests had half again as many maps with no room.

At first both classes borrowed by one rule. It had the thread's last millisecond as before, and the load that sets the period, which shows crowded hosts and busy servers.
In the timed runs nothing was borrowed above a load of 0.6. The scenario `repair` was then short of a replica for 2.6 to 2.9 s, against 1.05 before and its limit of 2.
Borrowing that faded between 0.6 and 0.9 still took 1.6 to 2.2 s. So that rule lost: copying borrows whatever the load, as it did before, and only cleaning gives way, above 0.75.
Ten runs on crowded cores then took 0.8 to 1.1 s, but for two of 1.9 and 2.1, which were not traced. The code from before these changes took 1.1 to 1.6 s there.

Bulk writes, expiry, and the loads and rebuilds of tables still have paces of their own.

## The claim on racks

`survives_rack_loss` now counts the relocations that make room for the repair, the head start, and the memory servers' threads as well as the stewards'. It still knows nothing of the links.
