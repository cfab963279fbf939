# What an auction waits for during a repair

Date: 2027-01-09

## The problem

With a node and a server killed at full shape and 4M, the p99 was 15 ms through the repair. The scenario `repair` had 5 to 9 ms against its limit of 10.
We suspected large copies ahead of an auction on a link, long turns, and the repair of tables.

Unless they say full shape, the runs here are of dev builds on eight cores, of which the host withheld about a third. With no fault at all, `repair`'s load then had a p99 of 6.3 to 6.7 ms. So their latencies say little.

## At full shape it was bursts of twins

One run gave the p99 and the relocations for each 100 ms. Cleaning alone, at a million records a second, left the p99 at 7 to 9 ms, against 6 at rest.
But most rounds were followed by 0.3 s at 13 to 26 ms. A round frees its room at once, and by reading, twins then took it all, with two at a time on each of 39 copiers.

Now one twin is under way for every eight blocks that twins may take, and at least four. Copying so follows the rate at which room comes, and a roomy pool is repaired as before.

Each adoption also raised a barrier, for which every member sends early frames and a renewal. A block on a server that is down needs none, since it waits for the barrier of that server's return. We did not time that by itself.

These runs are of `bench auction --nodes 14 --memory-servers 6 --even-memory --keys 3M --rate 300k --kill-at 2`, with the switches of 1b4c8ddf. Before the kill the p99 was 10 to 20 ms.

| Change | p99 from 2 s after the kill, ms | Repair ended after, s |
|---|---|---|
| None | 39, 21 | 8.8, 7.4 |
| One twin for 16 blocks | 27, 14† | 11.2, 9.8† |
| **One twin for 8 blocks** | 13† | 9.6† |
| Stewards share the gentle pace of cleaning, and a round moves less | 70 | 94% at 12 s |
| The shared pace, and one twin for 16 blocks | 19 | 78% at 12 s |
| All three | 19 | 84% at 12 s |

† Tables were repaired unsliced. Each row that limits twins also has the next section's change.

**The price is a longer repair in a tight pool**, in which cleaning builds up the room that the twins leave. Slower cleaning lost: it doubled the repair, and at full shape it was not the cause.

At full shape and 4M, release builds then gave this. They were not in turn, the old figures are of a longer run in another sitting, and other changes came between.

| Commit | p99 in the repair, ms | That of updates | Repair ended after, s |
|---|---|---|---|
| d48635e5 | 15.3 | 67 | 9.6 |
| b1c56894 | 7.8, 8.3 | 33, 33 | 11.6, 13.2 |

So auctions keep their 10 ms, though single tenths of a second reached 15, and the first second after the kill had up to 36. If as much was lost as before, 2.4 GB, that is 235 to 280 MB/s after the wait of 3 s.
**That is far from five times the 190 MB/s of 0.3.0**, as the earlier 360 was. Room from cleaning sets the rate.

## In `repair` it is the sweeps

We took the CPU time of each stretch in which a node's thread did not sleep. The long ones all came with a sweep's 1,024 writes, and took about 3 ms on each steward. In a repair they took 4 to 7 ms.
A copier judged its thread by the last 200 ms, so it took its share inside each burst. It now goes by the last millisecond.

| A copier's load is that of | Mean of the ten longest stretches, in the two windows of three runs, ms | Longest time short of a replica, s |
|---|---|---|
| 200 ms | 4.3, 5.6; 5.1, 3.6; 4.2, 5.1 | 2.0, 1.5, 1.75 |
| 2 ms | 5.0, 4.9; 4.0, 4.9; 3.7, 3.4 | 1.0, 1.75, 1.75 |
| **1 ms** | 4.6, 4.1; 3.9, 3.7; 4.8, 4.4 | 1.25, 1.75, 1.25 |
| The greater of 200 ms and 2 ms | 4.8, 5.3; 5.2, 4.2; 4.5, 3.3 | 1.0, 2.0, 1.5 |

Before the fault that mean was 1.9 to 3.7 ms. **The gain is within the noise, and the scenario's p99 did not move clearly.** Most of a long stretch is still the sweep's own writes.
Five runs each, in turn on a calmer host, had a worse p99 of 8.9, 9.9, 8.1, 8.6 and 8.0 ms before, and of 10.9, 8.0, 9.1, 8.9 and 8.6 with all of these changes.

## The repair of tables

It [gives way to lookups](../../measurements/margins-of-the-scenarios.md#auctions-in-repair), and we feared that it had become four times slower. These runs had five nodes, four servers, 4M keys and 300,000 lookups a second.

| Pace | Tables whole after, s | The worst median in 0.4 s, ms |
|---|---|---|
| Sliced, as it is | 1.92, 2.05, 1.95 | 9, 15, 8 |
| Full | 0.81, 0.90 | 19, 38 |

So it takes a little over twice as long, and ends before the repair of segments begins. We left it.

## What is left

- In a roomy pool all copiers still work at once, and on shared cores that may cost as much as the bursts did.
- In the first run at full shape, over 1% of the auctions missed their 40 ms for 1.1 s, from half a second after the kill. Cleaning ran at up to 2.6M records a second then. We did not trace why, and the two later runs had neither.
- `heavy-repair` was not run again, since it needs about 20 cores.
