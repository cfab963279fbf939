# Figures of 0.1.0 for its parts

Date: 2027-01-06

These figures were in the manual of release 0.1.0, and describe the code as it was then.
[Performance](../../docs/performance.md) has the current ones.

## What cleaning costs

Two nodes and three memory servers on one 8-core EPYC VM, with live data at 60% of the pool. Each figure
is the mean of the later 8 s runs of one series:

```sh
hotshard bench auction --nodes 2 --keys 10M --rates 1.5M,1.5M,1.5M --duration 8 --warm-up 1 --ageing 20
hotshard bench ycsb-a --nodes 2 --keys 6M --rates 250k,250k,250k,250k,250k --duration 8 --warm-up 1 --ageing 20
```

| Workload | Segments in the pool | Relocations for each update | Lookups' p99, ms | Updates' p99, ms |
|---|---|---|---|---|
| `auction` | 1,660 | 0.67 | 0.45 | 0.70 |
| `ycsb-a` | 416 | 1.28 | 0.26 | 0.83 |

The reserve weighs more in a pool of few segments, so keep the default of 4 MiB unless the pool has
tens of thousands.

A walk that expired over a million keys left the auction's p99 at 0.25 ms, at 500,000 lookups/s.

## How full to run

From `cargo run --release -p hotshard-control --example cleaning`. It drives the real policy with
**model** nodes: 10 of them, each relocating at most 150 MB/s, overwriting keys uniformly in a 24 GB pool.

| Live data | Puts, MB/s | Bytes moved for each byte put | Puts that had to wait | Rounds a second |
|---|---|---|---|---|
| 60% | 22 | 0.69 | 0% | 0.2 |
| 60% | 220 | 0.63 | 0% | 0.9 |
| 60% | 440 | 0.63 | 0% | 1.8 |
| 60% | 1,320 | 0.77 | 0% | 2.6 |
| 75% | 220 | 1.80 | 0% | 1.5 |
| 85% | 22 | 5.53 | 0% | 0.4 |
| 85% | 220 | 3.40 | 21% | 6.4 |

## Coordinators with a small map

Three coordinators on loopback and one ext4 virtual disk, on a 32-core Xeon VM that was also running
other work. A small synced write takes about 0.15 ms on that disk, so expect a commit to take one
sync and one round trip of your own hardware. The map is nearly empty.

```sh
cargo test -p hotshard-coordinator --test processes measure:: -- --ignored --skip fixture \
  --nocapture --test-threads 1
```

| What | Median | Worst | Samples |
|---|---|---|---|
| From a node's proposal to its delta | 0.85 ms | 24 ms (p99 1.6 ms) | 80,000 |
| From SIGKILL of the leader to a new leader | 236 ms | 303 ms | 30 |
| From SIGTERM of the leader to a new leader | 46 ms | 68 ms | 30 |
| From a restart until all are seen to serve | 205 ms | 207 ms | 60 |
| Connecting and one renewal, amid constant commits and status calls | 1.1 ms | 3.2 ms | 1,534 |

Elections are observed by a client that asks every 20 ms, and restarts by one that asks every 100 ms.
With no nodes, the leader uses 1.3% of a core and a follower 1.0%. The folder stays under 0.5 MB over
80,000 commits.

## Coordinators with a map of the full size

```sh
cargo test --release -p hotshard-coordinator --test processes full_size -- --ignored --nocapture
```

This takes 75 s. Three real coordinators keep 65,536 shards and 359,000 segments of 4 MiB: 3 TB with both copies, and a
snapshot of 9 MB. The 40 nodes and 12 memory servers are stand-ins on loopback that store no data. The nodes report
25M lookups/s over all shards, and open 477 segments a second, which is 3M updates of 375 bytes with two relocations
for every three. Each survey names every segment. With 16 MiB segments there would be a quarter as many.

The figures are from two runs on a 32-vCPU EPYC VM, with one virtual disk for all three. Each death came three times in a run.

| | Leader, share of a core | Its busiest second | Follower | Until every node has the shards dealt out |
|---|---|---|---|---|
| The peak rate, for 20 s | 31 to 35% | 68% | 12 to 16% | |
| A node dies | 24 to 32% | 36% | 11 to 19% | 476 to 521 ms |
| A node and a memory server die | 42 to 63% | 90% | 20 to 33% | 488 to 649 ms |
| The same, and the leader too | 32 to 49% | 75% | 17 to 25% | 492 to 536 ms |
| The 8 s after a memory server restarts empty | 78 to 86% | 98% | 31 to 34% | |

On [an overloaded host](figures-one-machine.md#on-an-overloaded-host), 5717e1c's leader took 61% at the peak rate and up to 115% in its busiest second after a memory server was lost, and shards were dealt out in up to 1 s.

| What | Measured |
|---|---|
| Memory of one coordinator, at most | 390 MiB |
| From a new node's start until it has the map, and a lease | 102 to 280 ms, and 172 to 305 ms |
| From a follower's restart until all are seen to serve, with its folder or an empty one | 210 to 328 ms |
| The same for a killed leader, a second after the three deaths | 417 to 536 ms |
| The least time left on any node's lease | 189 ms |

No live node was evicted. A stand-in has no tail to replay and no index to load, so these recovery times are the
coordinators' part alone. [Sizing](figures-parts.md#recovery-and-repair) has what clients see.

## The same map on a model

`cargo run --release -p hotshard-control --example full_size` runs all of the coordinators' logic
against 128 model nodes, with 65,536 shards and 358,000 segments (3 TB). It counts the encoding of
messages, but not sockets, decoding or the replicated log. One run, on a 32-core Xeon VM that was
busy with other work:

| | Leader, share of a core | Follower | Longest call | Frames to nodes each second |
|---|---|---|---|---|
| Idle | 6% | 0.2% | 4 ms | 3,840 |
| 25M lookups and 300 new segments a second | 11% | 1.2% | 60 ms | 16,120 |
| The 2 s after a clustered shift | 11% | 1.2% | 5 ms | 22,776 |
| The 0.7 s after a node and a memory server die | 34% | 15% | 61 ms | 62,281 |

A snapshot of that state is 8 MB and takes 23 ms to encode.

## A memory server's speed

One thread, an 8 GiB region, 10 µs of injected delay and ten connections on loopback. For each
400-byte random read there is a quarter of a 16-byte swap and 125 appended bytes. Three runs on a
32-vCPU Intel Xeon VM (family 6, model 207) that was also compiling:

```sh
cargo run --release -p hotshard-memory-server --example load -- mix 16 64 256 1024
```

| Reads a frame | Million reads/s in each run | Median run: swaps/s | appended | time a frame |
|---|---|---|---|---|
| 16 | 0.86, 0.94, 0.95 | 0.23M | 117 MB/s | 17 µs |
| 64 | 2.07, 2.53, 2.73 | 0.63M | 316 MB/s | 25 µs |
| 256 | 3.37, 4.25, 4.37 | 1.06M | 531 MB/s | 60 µs |
| 1,024 | 3.69, 5.03, 4.78 | 1.20M | 598 MB/s | 213 µs |

With `-- delay`, the median round trip of one small read is 7.3 µs with no injected delay, 17.4 µs
with 10 µs and 107.6 µs with 100 µs.

## Load and dump

Millions of keys a second, from the command's start to its end, with the check. The file has 3M keys
of 375 bytes and is in the page cache. The machine is an otherwise idle 32-vCPU EPYC VM, with 10 nodes
and 3 memory servers.

```sh
hotshard up --nodes 10 --memory 4GiB --expected-keys 3000000 --delay-us 10 --prefault
```

| Command | Runs |
|---|---|
| `hotshard load keys.jsonl` | 1.87, 2.03, 1.75 |
| `hotshard dump keys.dump` | 2.71, 2.59, 2.64 |
| `hotshard load keys.dump` | 2.37 |
| `hotshard load keys.csv`, with `--memory 2GiB` and other jobs at a load average of 25 | 1.57, 1.72, 1.61 |

JSON Lines is checked on up to eight threads.

## Carried to 4 billion keys

Rows marked *arithmetic* follow from the formats, and rows marked *extrapolated* multiply a measured figure.

### Cores and network

| What | Need | How known |
|---|---|---|
| A bidder, among 10 | Two cores pass 625,000 lookups/s as one node, and twice that as [two](../../docs/library.md#nodes-without-shards) | measured |
| A bidder, among 40 | One node completed 500,000 a second, 48% busy. A lap has 51 links and not 12, which at 6 µs a frame is 0.3 ms before any work. | measured; arithmetic |
| A memory server's core | 2.4M verbs/s, at 1.14 verbs a lookup. At quarter scale one carries twice that. | extrapolated; measured |
| Out of each memory server | 560 MB/s: 4.5 Gbit/s | extrapolated from 40 + 12 |
| Into each memory server | 350 MB/s: 2.8 Gbit/s | extrapolated from 40 + 12 |
| Into each bidder | 0.25 GB/s: 2 Gbit/s | extrapolated |
| Leading coordinator | One core: a third at the peak rate, nearly all as repair begins; see [coordinators](figures-parts.md#coordinators-with-a-map-of-the-full-size) | measured with stand-in nodes |

So the cores suffice, but 25M lookups/s within a p99 of 2 ms is not shown for 40 bidders. It needs a network with a round
trip far under 1 ms, and none was at hand. With two nodes on each bidder, each still has links to the 40 of the other
kind, and a memory server has 80.

### Recovery and repair

| What | Time | How known |
|---|---|---|
| A dead node's shards serve again | Under 1 s. It depends on the log's tail, not on the data's size. | measured in [promises](figures-faults.md) with few keys |
| The new owners have loaded its index | Under 1 s more: 70 MB each at 200 MiB/s | arithmetic |
| A dead server's tables are rebuilt | About 10 s | arithmetic, at the same pace |
| Its segments are repaired | About 9 minutes | extrapolated from 27 s for 200M keys at 40 + 12 (20d305b). Today's gentler pace may take up to twice as long under load. |

Until repair ends, a second lost server loses the data that those two shared.

#### With 65,536 shards

```sh
hotshard bench auction --nodes 10 --memory-servers 4 --memory 2GiB --shards 65536 --keys 1M --rate 1M \
    --duration 10 --kill-at 2 --ageing 1
```

This kills a real node and a memory server together, on one 32-vCPU EPYC VM. No request failed and no answer was wrong.

| Shards | Runs | p99 is back under 10 ms after | Under 2 ms after | The three coordinators together |
|---|---|---|---|---|
| 65,536 | 3 | 0.5 to 0.6 s | 1.8 to 2.3 s | 0.59 to 0.65 cores |
| 1,024 | 1 | 0.6 s | 0.6 s | 0.11 cores |

New segments are not cleaned while any [table is stale](../../docs/internals/recovery.md#stale-tables), so the free space has to last until the dead
server's tables are rebuilt. With tiny tables, nine nodes rebuild about 9,000 a second. With `--memory-servers 3` and no
`--memory`, the pool has 2.2 GB and is three quarters used, and puts were refused for 5 s or more. At the full size the cleaner
keeps a twentieth of the pool free, which by arithmetic lasts 30 s or more at the peak rate.
