# How fast stewards clean

Date: 2027-01-05

## The problem

A node relocates about one record for each that it puts, on the thread that also answers lookups. Each
time cleaning ran in a burst, p99 went from 1 ms to 3 ms or more, and each time it fell behind, puts
waited for 100 ms or were refused. The timeline of relocations beside p99 showed both.

## First, a pace set by the leader

| Pace | Result |
|---|---|
| 60,000 records/s plus the node's own write rate | Too slow once the pool was short. At 3M/s on the EPYC, writes waited and the p50 was 27 ms. |
| Feedback: 40,000 to 600,000/s by how little is free | Free space is a saw-tooth, since nothing is freed until a round ends. Every round ended flat out: p99 was 12 ms at 3M/s, and 1.9 ms in a run with no cleaning. |
| The leader works out the pace that breaks even | Its demand counted relocations. When cleaning rested the marks fell, so it rested for 2 s and then ran at 130,000/s. |
| The same from the bytes that clients store (6d427be) | Smooth at 3M lookups/s, but it fell behind at 10M and in small pools. |

The last had caps that fitted one rate: 200,000 records/s, 256 in flight, 28 MB a round for each node and
four index pages in a round trip. Its pace also reached the nodes a few hundred milliseconds late.

## Then, a pace set by the headroom

Every steward already sees each allocation in the map, so the free space can be the round's clock. What
was left to choose was how to smooth it. These runs had two nodes on an 8-core VM, with `ycsb-a` at 300,000
updates/s on 6M keys. Segments open only 20 to 30 times a second there, which is the hard case.

| Pace | Relocations in 100 ms, 5th and 95th percentile | Updates' p99, ms |
|---|---|---|
| The fall of the headroom, averaged over 0.2 s (e6c60b5) | 0 and 80,000 to 100,000 | 58 to 165 |
| Averaged over 1 s, plus quick changes in the node's whole log, with the work known from its last survey (75b0dc3) | 15,000 and 60,000 | 0.4 to 8.6 |
| The same, scaled by quick changes in clients' writes alone (e2bde2e). Kept. | 32,000 and 44,000; the first run began with a rest | 0.4 to 0.5 |

The first two rows ran on different VMs of one kind, and the last on the second's.

## Wrong guesses

- **That a walk meets victims evenly.** Relocated records are written in the order of the walk, so a
  victim's records often lie in a few shards. Each round began slowly and ended at three times its mean.
- **That a round which begins late should be a full one.** Its own relocations took the headroom, and it
  ended at the reserve. In the model, a leap from rest to 1,200 MB/s stopped puts until rounds were limited
  to 90% of the headroom and the average was shortened at high rates.
- **That the reserve could shrink by one segment for each node and half of its share.** In pools of 70
  segments, 3 of 3,000 simulated full pools could not be repaired. Four more segments cured that.
- **That laps of a table's rebuild cause its latency.** Limiting each to 200 µs left the worst tenths of a
  second at 5 to 7 ms, so the change was dropped. The cause is not known.

## Bugs that it showed

- Rounds could now end between two of the leader's reviews. It missed them, and stayed in the mode that
  follows an abandoned round, so repair stopped.
- Deletes could take a steward's last room in a full pool, and it could then empty no victim. The
  `full-pool` scenario hung that way in 2 runs of 12. Deletes now leave a third of a segment.
- Beside a stream of wholly dead segments, a nearly dead one never became a victim.

## Not settled

On the 32-core machine, `ycsb-a` with 10 nodes and 5M keys passed 1M updates/s and failed 2M on updates, in
4 s runs. That pool has about 400 segments, and the reserve and open segments take a fifth of it.

Puts still stop outright at the reserve. With one node overloaded, the others finish their walks and wait
for it. On the 32-core machine `auction` failed at 8M and 10M lookups/s in that way, in an hour in which the
older build failed at 8M too, so the new pace has no clean figure at that size here.

## Repair set the cleaner racing

About 4 s after a server died, p99 went to 10 ms or more for a second. Relocations had climbed from 25,000 in a tenth of a second to 400,000, and
space had turned `Tight`. The pace follows the fall of the headroom, and relocations are part of that fall. A round may use two thirds of the headroom
and repair filled it with 60% of it, so the walk had to end before clients had written 7%: nine relocations for each put.

Repair now brings a round to 45%, which is two for each put (9ed2d67). We did not try other shares. At 40% the part that cleans for space would,
by arithmetic, not keep up. In turn on a Zen 3, `auction` at 2.5M with four servers, from 2.5 s after the kill:

| Commit | Most relocations in a tenth of a second | Tenths, of 85, with a p99 over 2 ms |
|---|---|---|
| d411970 | 117,000, 134,000, 139,000 | 41, 32, 1 |
| 975df60 | 56,000, 55,000, 55,000 | 4, 17, 1 |

The price is a longer repair: 10 s for 20M keys at 7M on the Zen 5, against about 6 s, in one run each.

## One steward did most of a round

On `ycsb-a` we had blamed the amount of cleaning. A trace showed two stewards relocating 45,000 records in a tenth of a second while the others
did 1,000 to 14,000 and then waited. A segment holds one steward's records, and those that it moved together die together, so the cheapest
victims were often all one steward's.

The leader now notes who reported each segment, and takes victims in turns (95e16fc). It accepts a victim that gains half of what the worst
would otherwise have. Switched inside one cluster, at 2M for 2 s on the Zen 5:

| Victims | Updates' p99, ms | Relocations for each write |
|---|---|---|
| The cheapest | over, 207, 51, over | 1.3 to 1.5 |
| In turns, down to 75% of the gain | 222, 50, 10, 3.9 | 1.3 to 2.1 |
| Down to 50% (chosen) | 46, 66, 2.9, 5.2 | 1.5 to 2.0 |

Relocations rose through the series as the loaded data aged, and runs that refuse puts also clean less, so the last column does not compare the
options. On `auction` all three had 0.6 to 0.8. In turn on the Zen 3, the updates' p99 for `ycsb-a` in ms:

| Commit | 0.7M | 1M | 1.4M |
|---|---|---|---|
| d411970 | 161, 81, 206 | over, over, 18 | over, over, over |
| 975df60 | 3.9, 4.1, 50 | 7.8, 3.7, 3.1 | 78, 37, over |
