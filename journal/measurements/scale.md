# Many machines: a network that charges by the packet

Date: 2027-01-05

[figures-many-machines.md](figures-many-machines.md) has the machines and the figures. There were two sittings at full size. The first had
builds **A** (`006a663` with `9cc244f`) and **B** (`c0970be`), and the second `20d305b`. Three later ones on smaller
machines served [placement](../design/placement/placement.md#forty-unequal-machines). Pairs of times are
p50 and p99, in ms.

## The network came first

A bare round trip has a p50 of 1 ms, and a cold lookup needs two. So the 2 ms limit was out of reach before
the store ran, and the questions became how it scales and what breaks.

The second sitting had the better hosts. All to all, the p99 was 1.5 ms against 7, and the hosts took away
almost no CPU time, against 0.1 to 1.4 cores of each machine. But a ring of 52 carried 158 MB/s a machine,
against 306. No old build was run again, so the gain between the sittings cannot be split between code and hosts.

## Spacing the laps

The first run (`8e523c1`, 10 + 3) had a p50 of 4.2 ms at 0.1M lookups/s and 14 ms at 2M. The engines had time
to spare, and each node received 71,000 packets a second. The design assumes that frames grow by themselves
when the sender runs out of time. Here another thread pays for each packet, so they stayed small.

We tried a least time between laps on a precursor of `1587dd0`, with 4M keys:

| Gap, µs | 0.25M | 1M | 2M |
|---|---|---|---|
| 0 | 5.7, 24 | 8.8, 17 | 12, 33 |
| 500 | 4.2, 7.4 | 5.0, 14 | 5.4, 37 |
| 1,000 | 5.2, 9.0 | 5.2, 10 | 5.1, 9.3 |
| 2,000 | 7.0, 17 | 7.1, 39 | 6.9, 11 |

At 40 + 12 and 8M (`19caed0` with the change, 20M keys), gaps of 1, 2 and 4 ms gave 53, 167; 18, 76; and 14, 47.
With no gap, build A had 143, 987 at 4M. The best gap keeps a node near 13,000 packets a second at either size.
The second sitting took 4 ms from this and tried no other gap at 40 nodes, though its p50 of 12 ms is mostly gaps.

It became a setting, off by default (`9cc244f`). A gap that follows the measured round trip would need no
setting, but it would change every figure on a fast network, and it was not built. 650 simulator seeds
passed with gaps of 0, 1 and 2 ms mixed among the nodes; the simulator's regular runs do not use it.

## What the first sitting changed

We expected bandwidth to be the limit, and the cleaner was. Three parts were rewritten afterwards.

| Part | A and B | `20d305b` |
|---|---|---|
| [Cleaner](../design/log/cleaning-pace.md): highest rate with every update taken | 1M at 10 + 3, 2M at 20 + 6, none at 40 + 12 (7.8M while it was idle) | 5M, 10M, 16M |
| Records relocated each second at 200M keys | 250,000 to 450,000 | 1.6M at 20M lookups/s, and 2.2M in the run with repair |
| [Planner](../design/placement/placement.md): moves a second on `auction` at 40 nodes | 45 to 120, with freezes of 40 to 115 ms | 2 to 8, with freezes of 22 to 83 ms |
| [Hedged reads](../design/overload/overload.md): verbs a lookup at 10 + 3, overloaded with no gap | 3.2 to 4.8 | 1.0 |
| Evictions of live nodes | In overload, in a bulk load and in each `clustered` run | One, in a bulk load |
| Most lookups answered at 40 + 12 | 15.4M, with 80% of updates refused | 21.3M, with 26% |

Build A also logged 566 damaged records on one node with a long backlog of reads. The second sitting counted none.

### Owned against pooled

`auction`, 6 s runs, build A. Pooling takes about four times the pool's bandwidth.

| Cluster, offered | Policy | Answered | p50, p99 | Verbs a lookup | MB/s from each server |
|---|---|---|---|---|---|
| 10 + 3, 1M | owned | 1.00M | 6.4, 15 | 0.93 | 78 |
| 10 + 3, 4M | owned | 3.99M | 17, 224 | 0.82 | 345 |
| 10 + 3, 0.9M from the 9 generators that reported | pooled | 0.90M | 7.4, 481 | 3.7 | 351 |
| 10 + 3, 2M from 5 | pooled | 0.94M | 2,007, 2,007 | 3.8 | 628 |
| 40 + 12, 4M | owned | 4.00M | 23, 87 | 0.93 | 88 |
| 40 + 12, 4M | pooled | 3.94M | 26, 162 | 3.7 | 329 |
| 40 + 12, 8M | owned | 7.99M | 29, 301 | 0.94 | 184 |
| 40 + 12, 8M | pooled | no generator finished in time | | | |

## Why 25M is missed

These are counters from 40 + 12. No CPU profile was taken on these machines; [one from smaller ones](#a-profile-at-saturation) follows.

| Offered | MB/s out of, and into, the median server | Busiest server's tunnel, cores | Nodes' busy time: mean, most | Seconds with `Tight` space |
|---|---|---|---|---|
| 16M | 354, 223 | 0.54 | 35%, 53% | 0 |
| 20M | 446, 276 | 0.65 | 48%, 68% | 0 |
| 25M | 450, 249 | 0.60 | 58%, 79% | 8 of 49 |

Three limits lie close together, and we did not separate them. The servers' output stops at what the slowest
of the 12 sent under `iperf3` (457 MB/s), and an auction touches most servers; yet no tunnel used a whole
core. The busiest node passes the 60% at which latency climbs. And the cleaner falls behind.

Attempts at the same load for each node, 6.25M on 10 nodes, in runs of 12 to 30 s:

| Attempt | p50, p99 | Auctions failed | Updates failed | Also |
|---|---|---|---|---|
| Gap of 1 ms | 10, 508 | 1.0% | 9.5% | 4M gave 5.6, 13, and 1M gave 4.5, 6.4 |
| Gap of 2 ms | 12, 367 | 0.7% | 13% | 5M gave 8.4, 19, with no failure |
| No gap, at only 5M | 44, 2,007 | 2.0% | 21% | It refused 0.2% of updates even at 2M |
| A roomy pool, with the cleaner idle | 9.5, 770 | 1.0% | 0.07% | One node was 75% busy, and the mean 45% |
| Six memory servers | 9.2, 97 | 0 | 0 | Offered 8M and 10M it answered 7.1M and 7.4M, with nodes 70% busy |

So cleaning over full links costs the updates, and twice the links complete the load. Nodes are the next
limit, less than a fifth above it.

### A profile at saturation

`perf record -e cpu-clock -F 999 -a` for 6 s, with `b2c70de` at 40 + 8 on the smaller machines. `auction` was offered 10M and
answered 9.5M. This is a two-core node that was 64% busy, on a machine of three cores; a second such node agreed within 0.1 cores.

| Who | Cores |
|---|---|
| The node's thread, in user space | 0.57 |
| The node's thread, in the kernel | 0.20 |
| The generator's thread, over half of it in the kernel | 0.45 |
| The tunnel, and the kernel's workers | 0.62 |
| Idle | 1.15 |

Of the node's thread, the steward takes 19%, the origin 16%, reading peers' frames 8%, the pool's replies with their prefetching 8%,
and copying and comparing memory 6%. No function has over 8%. So there is no hot spot, and carrying the packets
(about 0.8 cores) costs more than the node's own work. Memory servers were not profiled.

### What would close the gap

1. 560 MB/s out of the slowest memory server and 350 into it, or twice the servers. The latter was shown only at 10 nodes.
2. A round trip well under 1 ms and cheap packets, so that no gap is needed. Nothing else reaches 2 ms.
3. Less work for the busiest node, which has 1.4 to 1.8 times the mean's busy time on `auction`.
4. More hot features answered by copies. The share falls from 95% (10 nodes, 1M) to 52% (40 nodes, 20M).

## Stale reads that were clocks

Some 50 minutes after the first machines started, `merge` began to report stale reads: 39 in the two `clustered`
series, and then 22,112 in the three series on 10 nodes that followed. No generator's own checks found any.

- Of the 39 we traced the 37 on the keys that the reports name. All were against writes of one generator, were read
  by two others, and began 100 to 102 ms after the acknowledgement, just past the allowance of 100 ms.
- One of those readers' clocks was then measured 123 ms ahead of the writer's. The other's machine was gone.
- With `--clock-skew-ms 105` the 39 vanish, and with 125 all do.
- For the 10-node series we shifted each generator's events by its measured offset, scaled for steady drift
  since the machines started. An allowance of only 5 ms then found nothing in 2.3M checks.

Generators did not measure their clocks then. They do now, and five later runs on 40 machines found no stale read within 3.5 ms.

## Choosing Valkey's set-up

In the first sitting, two plain primaries on a machine beat one with four I/O threads (4.8, 14 against 47, 171
at 2M on 3 machines), and 24 primaries levelled off at 8.5M. In the second, on 3 machines:

| Primaries on each | Settings | 3M | 4M | 5M |
|---|---|---|---|---|
| 3 | BBR, gap 1 ms | 5.3, 44 | 103, 1,483 | 87, 2,007 |
| 3 | Reno, huge pages, gap 2 ms | 4.7, 13 | 10, 1,040 | 117, 1,122 |
| 4 | Reno, gap 2 ms | 5.5, 18 | 6.3, 108 | 12, 1,081 |

Four did best near saturation. At 40 + 12 we ran only three, since each primary adds packets for every
generator; with three, a machine already received 59,000 a second. Four might raise Valkey's 16M.

## Traps

- **Generators share only a clock.** One that is still loading makes the others read keys that do not exist
  yet: 49,795 answers were counted as wrong that way in the first sitting. In another series the last round
  of overwriting outlasted its margin, and 12 generators missed the start (`14c972f` allows 20 s).
- **Leave time before `--start-at`.** For 200M keys, `--prefault` took nearly 60 s, loading 45 s and overwriting
  70 s. Valkey needed 107 s. A Valkey series with 20M keys was lost because it was given 40 s and needed 45.
- **Valkey must agree on its slots** before the generators start.
- **Hosts change between sittings.** The generator's own work took 1,450 and 1,500 ns a lookup in two sittings and 2,520 in
  the next, on the same shape of machines. Compare builds only within one, and read `generator_ns_per_lookup` first.
- **Short runs flatter.** Build A answered 3.95M on 10 + 3 in a roomy pool, and refused updates at 2M once it had to clean.
- **An overloaded run ended the series** with the old builds, because generators missed their next start. `20d305b` went on each time.
