# Where the time goes on a real network

Date: 2027-01-10

Release 0.5.0 beside Valkey Cluster 9.1, first on separate machines and then on [the emulated network](../design/testing/emulated-network.md). The last section repeats that after the first changes.
The workload is `auction`, each figure is from one run, and no answer was wrong. Latencies are p50 / p99 in ms.

## 73 machines

40 bidders of 4 cores, 32 memory servers of 5, and 65,536 shards. Packets passed through tunnels on those cores, and the hosts took 0.2 to 0.5 cores from a typical machine. Valkey had 64 primaries.

The first load never ended. With no fault, it stored 120,000 to 180,000 puts a second for a minute. In five minutes 30,932 shards moved and 47 nodes were evicted.
The figures below are from a second cluster, whose loaders kept a quarter as many puts under way or fewer. It held 240M keys, and Valkey 150M.

| Load | Half, 90% and all bidders done | Keys a second | Shards moved |
|---|---|---|---|
| 0.5.0 | 188, 203, 227 s | 1.1M | 23,341 |
| Valkey | 59, 60, 61 s | 2.5M | |

| Lookups offered | 2M | 8M | 14M | 25M |
|---|---|---|---|---|
| Completed by 0.5.0; by Valkey | 100%; 100% | 99.2%; 99.7% | 86%; 98% | 51%; 53% |
| 0.5.0's auctions | 16 / 58 | 24 / 412 | 75 / failed | 946 / failed |
| Valkey's | 29 / 110 | 31 / 202 | 184 / 2,523 | Failed |
| A bare ping | 2.3 / 14 | 3.1 / 21 | 4.0 / 73 | 5.2 / 63 |
| A bidder's cores: computing, in the kernel, idle | 0.4, 1.0, 2.3 | 0.6, 1.3, 1.8 | 0.8, 1.3, 1.5 | 1.0, 1.4, 1.3 |
| A server's thread, as a share of a core | 0.17 | 0.23 | 0.22 | 0.23 |
| Hedged reads a second | 31,000 | 104,000 | 860,000 | 2.2M |
| Shards moved | 294 | 4,412 | 4,789 | 0 |

The machines mostly waited. One bidder was seen to take in 300 MB/s, which would allow 21M lookups a second, and both stores stopped near 13M.

## One machine, with a cloud's network

```sh
hotshard bench auction --network cloud --keys 4M --ageing 0 --duration 8 --nodes 10 --memory-servers 3 --rates 0.5M,1M,2M
```

The machine was a quiet 32-vCPU AMD EPYC, of which the emulator had 11. Valkey had `--via valkey --primaries 6 --server-cores 11`, so four times as many links out of its servers, half of them the replicas'. It also had [the new TCP settings](../design/lookups/transport.md), since
a small trial gave it 65 / 227 with Reno and 7 / 67 with BBR. 0.5.0 is b07ff899, whose store is that release's but for how a status is worked out. Bare pings took 2.4 / 12 or 13 unless the table says otherwise.

**The limits.** The three servers send 1.5 GB/s and the ten bidders take in 1.25. At 555 bytes a lookup, that allows 2.2M a second. A put of 375 bytes enters a steward, so the load needs at least 1.1 s.
An auction takes two round trips, which is 4 ms, and one for Valkey. Its p99 cannot be under about 30 ms, since its own process is paused 5% of the time, and so is each server.

| Load of 4M keys | Half, 90% and all bidders done | Over the limit |
|---|---|---|
| 0.5.0 | 10.3, 10.3, 10.3 s | 9 times |
| Valkey | 4.8, 4.9, 4.9 s | 4 times |

A process's time is given as shares of one core: computing, in the kernel, and waiting for a core. For the rest it slept or was paused. Receiving is the emulator's work, and is not in these.

| Offered | Store | Completed | Auctions | Updates | Failed auctions, updates | Moves | MB/s | A bidder | A server |
|---|---|---|---|---|---|---|---|---|---|
| 0.5M | 0.5.0 | 100% | 21 / 98 | 38 / 114 | 0, 0 | 0 | 478 | 0.19, 0.13, 0.03 | 0.07, 0.18, 0.01 |
| | Valkey | 100% | 5.8 / 36 | 9 / 46 | 0, 0 | | 225 | 0.09, 0.29, 0 | 0.15, 0.14, 0.01 |
| 1M | 0.5.0 | 98% | 76 / failed | 92 / failed | 10,833, 91,714 | 566 | 714 | 0.40, 0.18, 0.04 | 0.09, 0.19, 0.01 |
| | Valkey | 100% | 7.4 / 40 | 9 / 52 | 0, 0 | | 442 | 0.13, 0.32, 0.01 | 0.23, 0.17, 0.01 |
| 2M | 0.5.0 | 70% | 395 / failed | 244 / failed | 251,765, 616,933 | 57 | 887 | 0.57, 0.20, 0.02 | 0.11, 0.20, 0.02 |
| | Valkey | 100% | 19 / 344 | 12 / 132 | 0, 0 | | 870 | 0.19, 0.32, 0.01 | 0.37, 0.14, 0.01 |

**0.5.0 waited for TCP.** No process used a core, no queue dropped a packet, and pings did not slow. Its 30 links to the pool carried about 25 MB/s each at most, which is what Reno allows at this loss.
There is no tail of slow bidders, since all wait for the same servers. At 1M the planner took the waits for load, and moved half of the shards.

## After the first changes

982210ee has BBR on lossy links, credit for writes, a budget for hedges and one judge of slow parts. Its load took 4.1, 4.1 and 4.2 s through the library, and 7.8, 7.9 and 8.1 s through the Redis port. No shard moved.

| Offered | Through | Completed | Auctions | Updates | Failed auctions, updates | Hedges a second | MB/s | A bidder | A server |
|---|---|---|---|---|---|---|---|---|---|
| 0.5M | The library | 100% | 7.9 / 53 | 21 / 63 | 0, 0 | 48,000 | 464 | 0.27, 0.21, 0.04 | 0.10, 0.32, 0.01 |
| 1M | | 100% | 10 / 70 | 24 / 78 | 0, 0 | 93,000 | 968 | 0.36, 0.23, 0.04 | 0.14, 0.34, 0.02 |
| 2M | | 100% | 36 / 122 | 79 / 557 | 0, 18,397 | 154,000 | 1,580 | 0.52, 0.21, 0.03 | 0.20, 0.36, 0.03 |
| 0.5M | The Redis port | 100% | 27 / 118 | 60 / 126 | 0, 0 | 52,000 | 529 | | 0.10, 0.31, 0.02 |
| 1M | | 99% | 45 / 183 | 79 / 130 | 0, 0 | 90,000 | 835 | | 0.12, 0.28, 0.02 |
| 2M | | 61% | 3,113 / 4,178 | 117 / 6,652 | 178,835, 422,823 | 110,000 | 1,043 | | 0.13, 0.26, 0.02 |

Through the library, 2M is nine tenths of the limit, and pings show the queues: 6.2 / 19. Three things are left.

- **Below that, its p99 is 1.5 to 1.7 times Valkey's.** An auction meets the stalls and pauses in each of its two or three rounds, and Valkey's in one.
- **It moves twice Valkey's bytes,** since it also reads buckets, hedges and cleans through the network. So its links fill first.
- **The Redis port stops near 1.2M,** with idle cores and links. A connection has at most 4,096 lookups under way (`redis/src/schedule/mod.rs`), and each bidder here has one. At 34 ms for each, that is the 120,000 a second that we saw.
  We did not try a larger window. Replies also leave in order, so each auction waits for the slowest before it, and the bidder and its node are paused separately.

## 40 bidders and 12 servers

The same, with `--nodes 40 --memory-servers 12`, and `--gather-us 3000` for Valkey's 12 primaries. Here the emulator is near its limit, and so are the other 21 cores: a bidder waited for a core 10 to 38% of the time.
With so many links each carries little, so Reno holds 0.5.0 back far less. No request failed and no node was evicted.

| Store | Load | 1M | 2.5M | Moves in the load and in each run | The emulator's lateness at p99, in those |
|---|---|---|---|---|---|
| 0.5.0 | 6.0 s | 21 / 67 | 32 / 119 | 22, 0, 127 | 1.6, 0.2, 1.5 ms |
| 982210ee | 3.4 s | 21 / 111 | 26 / 71 | 0, 30, 90 | 4.3, 3.7, 1.4 ms |
| Valkey | 3.2 s | 12 / 46 | 17 / 59 | | 0.7, 0.7, 0.4 ms |

The emulator fell behind in the 111 ms, where pings took 27 ms at p99, so that cell says little. The store had sent a third more packets than 0.5.0 at that rate.
