# Where full and noisy links stand

Date: 2027-01-10

**The collapse is gone. The cloud network's p99 and the calm of every simulated seed are still missed.** No answer was wrong.

## Real processes

These are release builds of 93b935c7 on a 32-vCPU AMD EPYC. Nine checks ran three times, four at once on eight cores each. The CPUs waited 20, 17 and 103 s for the host.

| Check | Held | Figures |
|---|---|---|
| Links of 100 Mbit/s under a load | 3 of 3 | 206,000 to 210,000 puts a second, with no move or eviction |
| One narrow link | 3 of 3 | 524,000 to 536,000 puts a second, and 128 moves |
| Jitter | 3 of 3 | No update failed, but 54 to 64% of the auctions missed their 20 ms |
| Late servers | 3 of 3 | Under 0.1% of the puts failed, and up to 0.7% of the auctions |
| 0.5% of packets lost | 2 of 2 | The third could not be set up, since pings took 4.3 ms |
| Crowded hosts | **2 of 3** | 170, 0 and 0 moves. In the third run 8 auctions failed. |
| A throttled node, 65,536 shards on 32 servers, and a short pause of the Redis port | 3 of 3 each | |

## The cloud network

```sh
hotshard bench auction --network cloud --keys 2M --ageing 0 --warm-up 1 --duration 4 --nodes 10 --memory-servers 3 --rates 1.4M,2M,3M,4M
```

Valkey had `--via valkey --primaries 6 --server-cores 11`. Pairs are the auctions' p50 and p99 in ms. The CPUs waited 4, 26 and 69 s in the three runs, and only the first went beyond 2M.

| Offered | hotshard | Valkey |
|---|---|---|
| 1.4M | 11 / 78, 13 / 74, 14 / 100 | 9 / 60, 8 / 41, 9 / 45 |
| 2M | 20 / 131, 31 / 362, 30 / 133 | 34 / 196, 19 / 250, and 573 / 1,466 with 1.3M completed |
| 3M | 2.58M completed, and 202,000 of 360,000 updates a second. 419 were `UNKNOWN`, and 86 shards moved. | 1.85M, and 326,000 |
| 4M | 2.70M, and 415,000 of 480,000 | 1.70M, and 328,000 |

No request failed in either store up to 2M. 1.4M is 70% of the highest rate that both completed, and there **hotshard's p99 is 1.3 to 2.2 times Valkey's.** 70% of its own most would be 1.9M, where neither is steadily ahead.
A ping's p99 was 11 to 15 ms, and no port of hotshard's dropped a packet, so no queue explains it. A lookup takes two round trips to Valkey's one, and [meets the pauses in each](time-on-real-networks.md#after-the-first-changes). It also moved 890 MB/s against 615.

Twice the rate of 2M completed more lookups and updates than any lower rate. But 3M completed only 84% of the updates of 2M, and the `UNKNOWN` there were not traced.

## The simulator

A seed takes 1.1 s of a core with `--links cloud`, 1.7 with `crowded`, 3 with `full` and 6.6 with `narrow`. So 10,000 of them take about nine core-hours, and only 520 were run, on 5bc1cf57 and from seed 20,000.

| Links | Seeds | Failed | Evictions | Stale tables | Bounces |
|---|---|---|---|---|---|
| `cloud` | 300 | 0 | 0 | 0 | 0 |
| `crowded` | 100 | 1 | 0 | 0 | 3, in seed 20,068 |
| `full` | 100 | 1 | 1, in seed 20,031, with 78 `UNKNOWN` | 0 | 0 |
| `narrow` | 20 | 3, two of them by `UNKNOWN` | 0 | 0 | 3 |

Seed 20,031 has the narrowest ports that are drawn, of 8 Mbit/s, and its node was evicted as cut from a peer. The bounces were not traced. With [reading ahead in pieces](../design/overload/old-writes.md#reading-ahead-in-pieces), two of the 20 narrow seeds still fail, and so does that one.

## Loads

A load goes at the pace of its slowest steward, and the origin's lines are not why. Each steward has its own line and credit, so by reading, no write waits for another steward's.
But a loader's fixed window fills with the slowest one's keys, and that steward must store its share before the load can end. A wider window would only let the others finish sooner. Only giving it fewer shards helps.
