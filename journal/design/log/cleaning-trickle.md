# Cleaning as a trickle

Date: 2027-01-08

## The problem

With 40 bidders at 6M lookups a second, the auctions' p99 was 9 ms in the tenths of a second without cleaning, and 20 to 250 ms in those with it. A trace of each steward, every 10 ms, and a profile showed three causes.

- **The least pace was each steward's own.** 32 stewards at 31,000 records a second moved 1M a second, where 380,000 were needed. So rounds ran in bursts, and the [pace by the headroom](cleaning-pace.md) never applied.
- **Indexes were still walked.** After a load all of the inventory's lists age together, and peak at about 22 bytes for a key. The default budget allowed about 15. Lists were dropped, and each steward walked its index five times in 30 s.
  That, and not the writes, was why `Inventory::add` took 0.8% of the machine.
- **A segment cost three entries of the coordinators' log**, to open, foot and seal it. A steward asked only once one of its three was full, so the footing was urgent. An entry costs the coordinators about 4.5 ms of CPU.

## What was changed

| Change | Commit |
|---|---|
| Stewards share the least pace, unless a round would then take over 2 s. | 61bebb97 |
| A round ends at half of its headroom, and at two thirds only if it has much to move. | 61bebb97 |
| The inventory takes changes in 64 at a time, with their lines prefetched. It may have three quarters of the memory that the index leaves, up from half. | 61bebb97 |
| A list is purged when a sixth has died, not a third, and grows by an eighth. | a331d307 |
| A steward asks for a segment 100 ms before it needs it. The leader gathers such requests, footings and seals for 30 ms. | d2e04802, a2a94132 |

An even pace gives up slack: a burst ended long before the headroom did, and a trickle does not. Ending at half keeps twice the room for a failover that ending at two thirds would. By arithmetic it costs 0.02 relocations for a put.

## What it gained

`auction` ran at 6M with 40 bidders, 12 servers and 20M keys on 32 vCPUs of an EPYC, for 18 s. The builds alternated, and both had the trace. The host withheld under 2 s of CPU from each run, and no update failed.

| | a5d06b07 | With the changes |
|---|---|---|
| Auctions' p99, ms | 36.9, 43.0, 43.0 | 18.3, 12.3, 12.7 |
| Their p99.9 | 92, 186, 86 | 29, 17, 21 |
| Updates' p99 | 57, 66, 65 | 42, 37, 37 |
| A steward's relocations in 10 ms, median | 0 in each | 125 or 126 |
| The same, 99th percentile | 446 to 452 | 222 to 255 |
| Walks for want of a list, of which 32 are the first count | 157 to 170 | 32 to 34 |
| Bytes moved for each that was put | 0.76 to 0.81 | 0.74 to 0.76 |
| Least headroom, in segments | 38, 66, 67 | 43, 54, 56 |
| Maps a second | 151 to 154 | 66 and 69; one trace was spoilt |
| Coordinators' cores | 1.19 to 1.22 | 0.80 to 0.83 |

The latency was not measured for each change alone. The rows of relocations show the pace, that of walks the lists, and the last two the gathering.
The worst new run walked the most, because 13 stewards counted all anew after giving a shard away. That now takes a twelfth of a steward's records and not a 32nd, which was not timed.

## What was missed

- **0.6 relocations for a put.** Three nodes with 6M keys settled at 0.73 under 480,000 updates a second, with none refused. For its size, that pool was written faster than the target's.
  The `cleaning` example, which has no tables, gives 0.58 at 220 MB/s and 0.62 at 440. The rest is the reserve, the lead and the open segments, about 8% of the pool, and we kept those as slack.
- **0.3 cores for the coordinators.** With 40 nodes and next to no writes they take 0.45. That is 3,000 wake-ups a second with cold caches, in a flat profile. Its largest part is the review of the group, at 14%.
- A relocation is as dear as before, apart from the inventory. That takes about 0.1 µs for each record that is logged.

## Wrong guesses

- **That 0.8 to 1.25 relocations for a put meant poor victims.** Cleaning begins when about half of the keys have been overwritten once. All segments of the load are then 60% live, which makes 1.5. Short runs measure that.
- **That any request for one segment can wait 30 ms.** A simulated steward with small segments then refused a write. Only the steward knows whether it is ahead, so it says so.
- **That applying maps is dear for nodes.** The functions that follow a map took under 0.2% of the machine.

## Tests that had passed by luck

The new pace shifted three tests of the model. Each showed something that was there before.

- A pool at rest was surveyed again after 30 s, if its last round had begun before the last write. That survey now comes once writes have rested for 3 s.
- A crowded pool was called full for a moment, in 7 of 12 seeds with the old pace and 5 with the new. Its victims gained 2.9 segments where 3 were lacking, and the verdict ignored the room in open segments. It now fails in none of 24.
- With racks `aabc` at 65%, the pool is `Tight` for 0.5% of the time, with either pace. The test looks only 60 times. This is not fixed.
