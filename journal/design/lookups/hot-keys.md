# Which keys get copies

> Partly replaced by [frozen-node-stale-reads](../../bugs/clocks/frozen-node-stale-reads.md). A copy counts only once its steward has vouched for it, and a write no longer waits for sharers.

> Partly replaced by [reader](reader.md). A reader keeps its own copies, and checks them against the slot.

Date: 2027-01-05

## The problem

A copy saves a hop for each hit, and costs an invalidation and a refetch for each write. If writes follow
reads at 3 for 25, a key changes more often than any one of 10 nodes reads it, so copying every hot key would
cost more than forwarding. If they do not, a third of all lookups can stay on the caller's thread.

## Options

`--no-copies` switches copies off. Two more options are in a83297d, removed by 32bb7d2: copying every hot key, and
pushing the new value to the old sharers once a write is visible. We applied those two to 439465f and ran all four near
saturation: 10 + 3 on a 32-vCPU EPYC VM, 5M keys, no cleaning, three runs of 4 s at each rate. The figures are medians.

| | p99 in ms at 3M, 4M, 5M | Passes of 9 | Busy at 5M | Answered by copies | Invalidations an update |
|---|---|---|---|---|---|
| `auction`, no copies | 1.53, 2.62, 3.52 | 2 | 47% | 0 | 0 |
| Invalidate | 1.48, 1.85, 2.48 | 5 | 41% | 36% | 0.06 |
| Push | 1.39, 1.70, 2.01 | 6 | 36% | 37% | 0.10 |
| Invalidate, every hot key | 1.37, 1.97, 2.80 | 5 | 41% | 36% | 0.32 |
| `storm`, no copies | 1.92, 2.77, 4.42 | 2 | 49% | 0 | 0 |
| Invalidate | 1.55, 2.33, 3.87 | 2 | 48% | 9% | 0.03 |
| Push | 1.79, 2.42, 3.71 | 3 | 46% | 9% | 0.07 |
| Invalidate, every hot key | 1.88, 2.90, 5.70 | 1 | 51% | 18% | 0.94 |

Pushing seemed to win on `auction`. But it saves only 0.03 refetches an update, or 4 requests in 1,000, which cannot
explain five points of busy time. So we ran it first instead of second, on c60da66, and it lost: 2.53, 2.73 and 2.16 ms
at 4M, against 2.05, 2.05 and 1.93. Whichever ran second was faster. The runs without copies always came first, so the
table may overstate what copies gain by about as much.

With 40 nodes sharing the 32 cores, `auction` at 2M, latency is mostly waiting for a core. Pushing raised the
invalidations from 0.15 to 0.18 an update and cut the refetches from 0.19 to 0.13. The p99 was 32 to 33 ms without
copies, 28 with invalidation and 27 to 32 with pushing.

**We chose invalidation, decided for each key.** On `auction` it passed 4M in two runs of three, where no run without
copies did, and it keeps a third of the lookups off the network. Pushing adds state and messages for no gain that we
could measure. Copying every hot key has the worst p99 on `storm` at 4M and 5M, with 30 times the invalidations.

## The rule

A key earns one credit for each lookup and pays two for each member at each write, within four writes' worth
either way. That asks for a hit rate of about two thirds. An owner does not see the lookups that copies answer,
so a sharer sends its count of hits when a copy is invalidated. Without that, a key that one node reads heavily
would look unread and flap.

The sketch is a table of 32,768 two-byte cells, and the copies sit in sets of four ([cache-misses](cache-misses.md); at first
a striped map). We did not measure either against `heavykeeper` or `quick_cache`. The sketch needs a yes or no for each request and no ranking, and the
copies must check a lease under the same lock that an invalidation takes.

## What a shift costs

Two of twelve shifts had raised the p99 by more than 1.25 times. To see whether the shift was the cause, we shifted every 2 s and lined the tenths of a second up by their distance from
the shift. The options were switched inside one cluster (95dcf04 with a scratch change, not committed): `auction` at 4.5M on 10 + 3, 5M keys, a busy host, and the median of 12 shifts each.

| Option | p99 of the first tenth of a second, over the rest's | The second tenth's | Hot features from copies in the first | Invalidations an update |
|---|---|---|---|---|
| Hot at the third sighting, and copied from the second lookup after that (kept) | 1.28 | 0.95 | 75% | 0.04 to 0.05 |
| Hot at the second sighting | 0.97 | 1.05 | 77% | 0.07 to 0.08 |
| Copied from the first lookup | 1.05 | 1.00 | 78% | 0.05 |
| Both | 1.31 | 1.01 | 78% | 0.11 to 0.12 |

A shift is over in a tenth of a second, which is a twentieth of the 2 s that are judged. Noticing sooner adds only three points of copies, since each of the ten nodes must still
fetch each key once, and it doubles the invalidations. The first column does not even order the options, so it is mostly noise. Nothing was changed.

On a busy host the ratio strays both ways, from 0.68 to 1.33 in five shifts ([speed](speed.md)). What would bring it under 1.25 each time is a host with steady cores.

## Coherence frames on quiet links

Forty nodes on one machine sent 3.7 to 7 frames only for coherence for each 100 updates, where the aim is 1. Invalidations were no more frequent than on 40 machines, so the
difference was in how many found a frame to ride on. At 2M lookups/s a link carries a frame every 1.5 ms or so. A note waited only on a link that had sent within 1 ms, waited 1 ms, and after one wait in vain did not
wait for 200 ms. So chance alone kept most links from waiting at all.

The options were switched inside one cluster (a scratch change, not committed): `auction` at 2M on 40 nodes, two to a core, 4M keys, three runs of 2 s each in turn.

| Wait | On a link that sent within | Gives up after | Coherence frames for 100 updates |
|---|---|---|---|
| 1 ms (before) | 1 ms | One wait in vain | 2.5, 2.7, 3.2 |
| 2 ms | 2 ms | One | 1.8, 1.8, 1.6 |
| 4 ms | 4 ms | One | 0.2, 0.3, 0.3 |
| 1 ms | 8 ms | Three in a row | 1.1, 0.9, 0.8 |
| 2 ms (chosen, 5717e1c) | 8 ms | Three in a row | 0.3, 0.3, 0.3 |
| 4 ms | 8 ms | Three in a row | 0, 0, 0 |

A write may wait three times, so 4 ms could take more than its 10. Spacing the laps instead (`--gather-us`), at 1M with all 40 sharing 32 cores, gave 3.9 with none, 2.2 at 1 ms, 1.6 at 2 ms and 0.55 at 4 ms,
in one run each, but that delays lookups too.

The price is paid by writes at light load. With 10 driven nodes and 10 stewards, in the same way:

| Lookups/s | Coherence frames for 100 updates: before, chosen | Auctions' p99, ms | Updates' p99 | Updates' p99.9 |
|---|---|---|---|---|
| 625,000 | 6.9 to 8.7, 0.1 | 0.67 to 0.74, 0.64 to 0.70 | 1.6, 2.2 | 2.0 to 2.1, 2.9 |
| 100,000 | 5 to 13, 2.5 to 6.2 | 0.52 to 0.63, 0.54 to 0.62 | 0.44 to 0.50, 0.57 to 2.2 | 1.9 to 2.1, 4.3 to 4.4 |

A nearly idle cluster still misses the aim, since it has no frames to ride on. It also has the CPU to spare.

## What went wrong

Invalidations first waited 1 ms for a frame to ride on, and so did confirmations. On an idle cluster no frame
came, and a put of a copied key took 2.3 ms instead of 0.2. They now wait only on a link that sent lately.

Just after a shift, every node's first lookup of each hot key reaches its owner. The planner took that for load,
and moved shards that were about to go quiet. A lookup that is granted a copy no longer counts.
