# Emptying a slow node, and what else the hot set showed

Date: 2027-01-06

Unless it says otherwise, a figure is one run of `hotshard bench` with `--nodes 10 --memory-servers 3 --cores 24 --keys 4M --ageing 1`, in a release build on a 32-vCPU EPYC VM.

## A slow node

With `auction` at 2.1M and `--slow-at 1`, the first shards left the slow node after 3.7 s. The planner's model reproduces it, and there were two causes.

- The quick rescue needed five seconds of steady traffic, which a bulk load just before, or the slow node itself, takes away. A node that keeps requests waiting while it
  has no more load than the others, and they are well, now needs none.
- Each round took half of the load. But an auction asks the stewards of about 13 keys, so a node with 8 of 1,024 shards still delays one in ten. The second round now takes all.

| | First move | Last move | Shards moved | Auctions missed from 2 s on |
|---|---|---|---|---|
| Before | 3.7 s | 4.7 s | 94 of 102 | 57% |
| 7f4ee0b, measured at 6983022 | 1.1 s | 1.6 s | 102 of 102 | None |
| A second run, at 2f4868e | 1.1 s | Emptied at 1.3 s | 166 | 38% |

In the second run, 64 more shards moved from 1.7 s on, and the delays came back for good. We take it that the empty node seemed well for a moment and was given
hot shards, which the dwell time then kept there. An emptied node must now be prompt for 10 s before it relieves others. The model shows that, and no real run has yet.

## A long bulk load

On 40 separate machines, a load of 400M keys into 65,536 shards made 16,082 moves with no eviction, in two bursts. After a minute it had looked steady, and rescues in steady
traffic were not rationed. They now are while writes outnumber lookups. The planner's model of such a load on unequal nodes made 500 moves in a minute before, and makes
under 205 of 4,096 now.

## `clustered`

The planner was that of 4f03ca2. Each cell is the auctions' p99 in ms over 4 s, and a star marks a pass.

| | 1.2M | 1.8M | 2.4M | 3M |
|---|---|---|---|---|
| Planner | 1.46* | 1.72* | 2.29 | 2.74 |
| Static | 1.70* | 2.26 | 3.55 | Over 2,000 |

A shift made 57 to 140 moves, all within 0.5 s. The burst of 296 that [one earlier run](thrash.md) showed did not recur, and is still not traced.

## Copies at 40 nodes

Copies answered 85% of the hot features' lookups in `auction` at 2M on 40 + 12, with the 37 MB a node that 20M keys give (6983022, 10 s). With 15 MB on a busier host they
answered 82%. Ten nodes have 95%.

Scratch counters showed where the rest goes, on a crowded host where updates took 30 ms and copies answered 72%.

| The lookup | Share of the hot features' lookups |
|---|---|
| Fetched a copy, after a shift or a write | 9% |
| Came while a write of its key was under way | 5% |
| Shared another's request, which only the hottest keys do often | Up to 13% |
| Was refused a copy, as too seldom read or too often written | 2% |

The hottest feature gets an eighth of the hot puts, which is 96 a second at 2M. It has no copies from each recall until the next fetch, so the loss grows with the rate
times the latency of a write. By arithmetic, 6M with 8 ms loses 19% in that way alone. Pushing new values would save the fetches after writes, about 5%, but not that.
[It gained no speed](../lookups/hot-keys.md) when it was tried, and was not built again.
