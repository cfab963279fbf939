# Live writes fell 20 s behind on the Redis port

Date: 2027-01-09

## How it showed

At 7M lookups a second [the updates' p99 was 19 to 21 s](../../measurements/figures-release-4-guided.md), and millions had no known outcome. A surge of one second shows it on eight cores:

```sh
hotshard bench auction --via redis --generators 6 --nodes 3 --even-memory --memory-servers 2 --server-cores 2 --gather-us 1000 \
    --cadence-us 500 --keys 2M --duration 12 --warm-up 1 --ageing 1 --rate 1.3M --excess-at 3 --excess-for 1
```

Before the surge, stewards served 145,000 writes a second, of which under 1% yielded. After it they served 36,000 to 47,000 until the lookups ended, and over 90% yielded. The auctions' p99 was back at 5 ms within a second.

## The causes

**The port mistook its own window for the client's.** A [bulk job](../../design/overload/bulk-yields.md) is known by a number of writes in flight that stays the same. The port took at most 2,048 from a connection,
so any client that had once filled the window looked like one. Its writes then yielded, at about 6,000 a second, and that kept the window full. The rest waited in the socket and the generator.

**The window hid an excess from the node.** At 21,000 writes a second it held under 100 ms of them, and the node refuses a write only after 100 to 250 ms in a queue. So nothing was refused.

The benchmark counts an update as unknown if it has no reply 3 s after the run. In a small run it counted 1.78M so, while the ports sent under 1,000 errors in each second. That is right, so the benchmark is unchanged.
The limit of 2 s counts from when the node takes a command, so it did not cover this wait.

## The fix

1. **Pace.** A connection's *pace* is the highest rate of live writes that it lately had over 50 ms in which the port kept up. While the port is behind, writes within four times that pace are live (`client/src/flow.rs`).
   A pipe outruns the port from its start, so it has no pace and yields as before.
2. **Room.** Half a second of the pace, up to 16,384 writes, takes no room in the window for its number, and 32 of those may stand in line for each key (`redis/src/schedule/mod.rs`). An excess so reaches the node, which refuses it.

These are plain release builds, in turn on 32 virtual CPUs, with the flags of `tools/bench/figures`' part `port` but runs of 12 s. "Before" is `3b35fe36`. The CPUs waited 30 and 29 s for the host in the first round, and at most 1.4 s in the others. No answer was wrong.

| Rate | Build | Updates a second, thousands | Their p99, ms | Failed, thousands | Of those unknown | Auctions' p99, ms | % of lookups completed | Cores |
|---|---|---|---|---|---|---|---|---|
| 6M | Before | 473, 720, 720 | 7111, 28, 31 | 0, 0, 0 | 0, 0, 0 | 303, 6.9, 7.9 | 100, 100, 100 | 25.7, 24.6, 25.0 |
| 6M | Both | 720, 720, 720 | 59, 25, 32 | 0, 0, 0 | 0, 0, 0 | 17, 6.5, 7.4 | 100, 100, 100 | 26.0, 24.6, 24.6 |
| 7M | Before | 543, 655, 528 | 7733, 4194, 7242 | 0, 0, 0 | 0, 0, 0 | 281, 319, 733 | 100, 100, 100 | 27.2, 26.5, 26.4 |
| 7M | Pace alone | 782, 827, 802 | 1311, 420, 1065 | 0, 0, 0 | 0, 0, 0 | 1081, 758, 1835 | 99, 99, 94 | 28.1, 28.2, 28.8 |
| 7M | Both | 839, 836, 837 | 220, 227, 201 | 0, 0, 0 | 0, 0, 0 | 1483, 1139, 1860 | 96, 97, 96 | 28.8, 28.4, 28.3 |
| 8M | Before | 435, 488, 408 | 10093, 9503, 8651 | 3654, 1969, 1838 | 3590, 1942, 1838 | 2343, 2064, 358 | 93, 96, 100 | 28.2, 28.3, 27.8 |
| 8M | Pace alone | 726, 789, 751 | 3359, 2818, 3080 | 160, 256, 479 | 0, 0, 0 | 2834, 3523, 3523 | 86, 87, 84 | 28.1, 28.2, 28.9 |
| 8M | Both | 893, 893, 914 | 2007, 2007, 2007 | 806, 804, 570 | 0, 0, 0 | 3883, 4194, 3899 | 78, 78, 80 | 28.8, 29.5, 28.9 |

A refused update counts as 2007 ms. No higher rate passes than before. On eight busy cores, `rewrite` at 0.8M rewrote 11,000 keys a second in two runs before and two after, so bulk jobs still yield.

## The cost

Past saturation, auctions no longer get the time of the starved updates, so they are later and fewer complete. A profile there had no function above 6% of the nodes' time, and two thirds of it on the nodes' own threads.

## Other options

| Option | Verdict |
|---|---|
| Eight times the window for all writes | In one small run it gave refusals and no collapse, even from a start in overload. But a stall of 0.8 s would fill it too, and pipes would be refused for their length. |
| Keep the last verdict while the window is full | Not built. A pipe that passed for live once would never yield again. |
| Refuse writes by their estimated wait in the socket | Not built. A wrong estimate would refuse a pipe's rows. |

## A client that is fast from its start

On 2027-01-10, the updates' p99 was 2.5 s at quarter scale and 6M, where each connection has 72,000 writes a second. Above 41,000 a connection can fill the window within its first 50 ms, if writes then take long enough. So it never had a pace.
Now its live writes count towards its pace whenever the port finds its socket empty, once there are 128 of them. A pipe makes 63 before it is known as one.

With one connection of 72,000 writes a second and `--delay-us 2500`, on a busy machine, the p99 went from 1,630, 1,622 and 1,589 ms to 238, 136 and 125.

At quarter scale it went from 2,474, 2,474 and 2,490 ms to 173, 138 and 204. The cost is as above: 6M is past saturation once the updates are served, so only 70 to 81% of the lookups were completed, where all had been.
That build also had [a port that runs its node](../../design/redis/a-busy-port-runs-its-node.md), and the two were not separated.

Taking the rate at which the window filled would have needed no word from the port. But a pipe whose port loses its core for 5 ms would then get a pace, and keep it for good.

## What is left

- A connection that outruns the port from its very start has no pace, and cannot be told from a pipe. With the pace alone, that starved connections in two small runs that began in overload, and the room needs a pace too.
  [That was fixed later](a-backlog-taken-for-a-pipe.md).
- An excess of lookups still waits in the socket, as the p99 of 4 s shows.
