# Figures of 0.1.0 on many machines

> Replaced by [separate-machines](separate-machines.md) and [two-hundred-million-keys](two-hundred-million-keys.md). Those have the figures of later builds.

Date: 2027-01-05

These figures were in the manual of release 0.1.0, and describe the code as it was then.
[Performance](../../docs/performance.md) has the current ones.

Commit 20d305b, unless marked, at 10 + 3, 20 + 6 and 40 + 12 (nodes + memory servers), on virtual machines joined by
user-space tunnels.

- **The target of 25M lookups/s is missed, and no run passes [the limits](../../docs/benchmark.md#when-a-run-passes).**
  A bare round trip takes 1 ms and a cold lookup needs two. Valkey passes none either.
- With 200M keys and the cleaner at work, 40 + 12 completed every request at 12M lookups/s, and over 99% at
  20M. It levels off at 21M, and Valkey Cluster at 16M.
- After a node and a memory server were killed together, latency was back in 1.8 s and repair took 27 s.
- No answer was wrong, once the order check allowed for [the clocks' drift](#what-went-wrong).

Each row is one run. Rates are lookups a second, and times are in ms. A failed request counts as 2,007 ms.

## Machines and method

A node's machine has 4 virtual cores (AMD EPYC), of which the node and its generator get two. A memory
server's has 7, of which it gets one. All of a machine's traffic goes through one tunnel thread, and speeds
differ between machines and between sittings.

| On 52 machines | Median machine | Range | Command |
|---|---|---|---|
| Round trip, all to all: p50 | 0.89 | 0.74 to 1.14 | `sockperf ul -f peers -m 200 --mps 2000 --reply-every 1 --full-rtt` |
| The same, p99 | 1.47 | 1.32 to 2.24 | |
| Packets a second each way, with a round trip of 48 ms | 100,000 | 78,000 to 102,000 | The same with `--mps 40000` |
| MB/s that a server's machine sends to three others | 851 | 457 to 1,147 | `iperf3 -P 2`, from all 12 at once |
| MB/s when all 52 send and receive | 158 | 69 to 652 | `iperf3 -P 8`, in a ring |

```sh
hotshard memory-server --memory 21500MiB --prefault --delay-us 10 --listen 0.0.0.0:7200 --secret-file secret
hotshard coordinator --id 0 --coordinators $C --memory-servers $M --nodes 40 --shards 4096 \
    --segment-size 16MiB --expected-keys 200000000 --data map --listen 0.0.0.0:7100 --secret-file secret
hotshard bench generator auction --keys 200M --rates 8M,12M,16M,20M,25M,10M,16M --gather-us 4000 \
    --index $I --count 40 --seed $T --start-at $T --wake-cleaner --coordinators $C \
    --listen 0.0.0.0:7300 --advertise $HOST:7300 --secret-file secret --out result-$I.json
hotshard bench merge result-*.json --lost 1 --json
```

`$T` is 210 s ahead. Three nodes' machines also run the coordinators. The smaller clusters have 1,024 and
2,048 shards, 4 MiB segments and `--gather-us 2000`. [benchmark.md](../../docs/benchmark.md#across-machines) says what is checked.

## `auction`

Live data is 62% of the pool. In every run over 90% of it was allocated, and the cleaner was at work.

| Cluster | Offered | Answered | p50 | p99 | p99.9 | Auctions failed | Updates failed |
|---|---|---|---|---|---|---|---|
| 10 + 3, 20M keys, 30 s | 4M | 4.00M | 7.4 | 12 | 31 | 0 | 0 |
| | 5M | 5.00M | 8.2 | 18 | 48 | 0 | 0 |
| (12 s) | 6.25M | 6.21M | 12 | 367 | 2,007 | 0.7% | 13% |
| 20 + 6, 40M keys, 30 s | 4M | 4.00M | 6.6 | 9.8 | 15 | 0 | 0 |
| | 8M | 8.00M | 7.4 | 14 | 36 | 0 | 0 |
| | 10M | 10.0M | 8.6 | 27 | 108 | 0 | 0 |
| | 12.5M | 12.2M | 23 | 2,007 | 2,007 | 2.4% | 2.5% |
| 40 + 12, 200M keys, 40 s | 8M | 8.00M | 12 | 17 | 26 | 0 | 0 |
| | 12M | 12.0M | 13 | 19 | 35 | 0 | 0 |
| | 16M | 16.0M | 13 | 71 | 420 | 0.07% | 0 |
| | 20M | 19.9M | 18 | 291 | 2,007 | 0.6% | 0.008% |
| | 25M | 21.3M | 173 | 2,007 | 2,007 | 17% | 26% |

At 40 + 12 and 12M, a lookup costs 1.14 pool verbs, 0.010 pool frames and 0.032 peer frames. Each core that the
nodes and generators use answers 296,000 lookups/s, and 99% of auctions take over 10 ms. A memory server sends
270 bytes and receives 165 for each lookup, cleaning included, so 25M needs 560 MB/s out of each.

| Scaling (the aim is 80% of linear) | 10 + 3 | 20 + 6 | 40 + 12 |
|---|---|---|---|
| Highest rate tried with every request completed | 5M | 10M (100%) | 12M (**60%**) |
| The same with over 99% of auctions and of updates | 5M | 10M (100%) | 20M (100%) |

### A node and a memory server killed together

Both get SIGKILL 12 s into a run that follows the overloaded one. The figures are the survivors'.

| Cluster, offered | p99 back to usual after | Auctions failed | Updates failed | Repair |
|---|---|---|---|---|
| 40 + 12, 10M | 1.8 s | 0.03% | 0.5%, most of them during repair | Done in 27 s |
| 20 + 6, 4M | 0.9 s | 0 | 0.02% | Still running after 18 s |
| 10 + 3, 2M, `--gather-us 1000` | Not within 18 s: peaks of up to 1 s went on | 0.9% | 6% | Still running. Live data is 93% of the two servers left. |

The 39 + 11 that were left then answered 15.6M, their share of 16M, with a p99 of 49 ms. No update and 0.02% of auctions failed.

## Gathering

A node sends at once while it has time to spare. Here the tunnel runs out of time first, and small frames
queue in it. `--gather-us` on a node or a generator, or `Tuning::gather` in the library, sets the least
time between two sends on a link. It is 0 by default and at most 5,000. On a network like this, use about
100 µs for each node.

| `--gather-us`, at 10 + 3 and 2M | p50 | p99 | Packets that a node sends each second |
|---|---|---|---|
| 0 | 13 | 41 | 84,000 |
| 1,000 | 4.6 | 7.0 | 12,000 |
| 2,000 | 6.8 | 9.3 | 6,000 |

## Hot keys at 40 nodes

The first three rows are from the machines above: `auction` is the run above, and `storm` has 20M keys and lasts 20 s.

The others are commit b2c70de on smaller and slower machines, with 8M keys and 8 memory servers of 1,700 MiB. Half of the nodes
have one core of two and half have two of three; servers and coordinators have a machine of two each. Runs last 12 to 37 s,
with the cleaner at work. Their p50 is 33 ms or more, and nodes are 36% busy at 4M.

| | Coherence frames for 100 updates | Invalidations an update | Hot features answered by copies | Busiest over mean, 500 ms after a shift | Moves, mean freeze | p99 | Updates failed |
|---|---|---|---|---|---|---|---|
| Aim | under 1 | under 1 | 90% if read-mostly | 1.15 | under 10 | | |
| `auction`, 12M | 0.004 | 0.09 | 64% | 1.5 to 2.1 | 98, 26 | 19 | 0 |
| `storm`, 8M | 0 | 0.001 | 0% | 1.4, 1.7 | 0 | 17 | 0 |
| `storm`, 16M | 0.002 | 0.06 | 18% | 1.6, 1.6 | 283, 20 | 102 | 39% |
| b2c70de: `clustered`, 4M | 0.003 | 0.005 | 0% | 1.7, 1.4, 1.6, 1.4 | 1,618, 75 | 112 | 0.05% |
| The same, `--policy static` | 0.01 | 0.04 | 15% | 2.0, 2.4, 2.2 | 0 | 1,573 | 15% |
| `steady`, 4M | 0.008 | 0 | | 1.4 to 2.1 in any half second | 568, 65 | 172 | 4.8% |
| `auction`, 6M | 0.06 | 0.10 | 57% | 1.6, 1.6 | 498, 70 | 346 | 6.5% |
| `auction`, 10M | 0.6 | 0.10 | 69% | 1.3, 1.2 | 458, 51 | 2,007 | 43% |

Coherence meets its aims; copies, balance and freezes miss theirs, and `steady` makes moves there. After a
shift, the planner leaves `clustered` as well balanced as `steady` is on those machines. No shard moved twice within 10 s, no
node was evicted, and no answer was wrong. Loading and overwriting the keys made 642 moves.

## Valkey Cluster

Valkey 9.1.0 ran on the memory servers' machines and could use all 7 cores; it used up to 3.6 on each. Each
held its primaries and the replicas of its neighbour's. Valkey had Reno, as hotshard does, and `TCP_NODELAY` on
the replicas' sockets. At 40 + 12 it also had huge pages.

| Cluster | Offered | Answered | p50 | p99 | p99.9 | Requests failed |
|---|---|---|---|---|---|---|
| 10 + 3, 12 primaries, 20M keys, 12 s, `--gather-us 2000` | 4M | 4.00M | 6.3 | 108 | 165 | 0 |
| | 5M | 5.35M, with a backlog | 12 | 1,081 | 1,237 | 0 |
| | 6.25M | 5.76M | 72 | 2,007 | 2,007 | 1.8% |
| 40 + 12, 36 primaries, 200M keys, 20 s, `--gather-us 5000` | 8M | 8.00M | 10 | 25 | 56 | 0 |
| | 12M | 12.0M | 12 | 88 | 157 | 0 |
| | 16M | 15.9M | 85 | 2,376 | 2,589 | 6% |
| | 20M | 16.4M | 594 | 2,720 | 3,523 | 21% |
| | 25M | 16.5M | 1,712 | 3,424 | 3,555 | 35% |

Both complete every request up to the same rates. Below saturation Valkey has the lower median and hotshard
the lower p99. At 40 + 12 and 25M hotshard answers 1.3 times as many lookups.

## What went wrong

| Seen | Cause |
|---|---|
| Up to 15 reads a run reported as stale in `clustered`, and up to 6,919 in the last runs with 10 nodes | Clocks had drifted up to 123 ms apart, and that commit's check allowed 100. There are none with `--clock-skew-ms 125`, nor with b2c70de, which measured the clocks to 3.5 ms. [The journal](scale.md#stale-reads-that-were-clocks) has the evidence. |
| A node was evicted for missing a memory server while 200M keys were loaded. It joined again at once. | Not known. No other live node was evicted. |
| With b2c70de, 0.06% of `clustered`'s auctions failed at 4M. | Most failures came in the 600 ms after a shift, before the hot stewards were relieved. [The journal](../design/placement/placement.md#a-stall-after-a-shift) has what is known. |
