# 200 million keys on 53 machines, against Valkey Cluster

Date: 2027-01-06

We ran `f2fca90` and Valkey 9.1 on the same 40 + 12 virtual machines within 40 minutes. Each figure is from one run of 20 s, and times are in ms unless marked.

- **Valkey has the lower p50 and p99 at every rate that it completes**, which is up to 4M lookups/s. We aimed for a p99 that is no worse and for twice its rate, and missed both.
- Neither completes 6M, where hotshard has the lower p99. It also answers more in overload: 10.3M lookups/s against 7.4M.
- **Updates fail below saturation with no fault.** The likely cause is that [cleaning goes ahead of them](#failed-updates).
- The double failure misses its targets too: updates fail during repair, and some end `UNKNOWN`. Repairing a server of full size would take over 20 minutes.
- No answer was wrong. After the first double failure, all 200M keys were read back and were right.
- No live node was evicted and no live server was marked down, at the start of traffic or later. The logs hold no warning from before either kill.
  So the evictions of [the larger run](four-billion-keys.md#what-went-wrong) did not recur. These series began at 1M and 2M.

## Machines and method

A bidder has 4 virtual cores (AMD EPYC) and is pinned to two. A server machine has 7 cores and 28 GiB. Three coordinators share one more machine.
Traffic goes through user-space tunnels on the same cores, with an MTU of 60,000. Speeds differ between machines by up to twice, and over time:
the host took up to 2.7 cores from single servers during a run.

| Network, before the runs | Least | Median | Most |
|---|---|---|---|
| Round trip, all to all at 2,000 messages a second: p50 | 2.0 | 2.5 | 9.5 |
| The same, p99 | 11.7 | 14.2 | 31.1 |
| MB/s from each server to three bidders, all at once | 135 | 316 | 437 |

The slowest server's 135 MB/s is no firm limit, since it later sent 194 MB/s at 16M. In that run the least that a server sent was 139 MB/s, from the one
that had been fastest before, and whose host was taking 2.6 of its cores. So these runs cannot say what share of the slowest link hotshard uses.

```sh
hotshard memory-server --memory 21500MiB --delay-us 10 --listen 0.0.0.0:7200
hotshard coordinator --id 0 --coordinators $C --memory-servers $M --nodes 40 --expected-keys 200000000 --data map
hotshard bench generator auction --keys 200M --rates 1M,2M,4M,8M,12M,16M,4M --duration 20 --wake-cleaner \
    --kill-at 10 --kill-for 90 --read-back --index $I --count 40 --seed $SEED --coordinators $C \
    --listen 0.0.0.0:7300 --advertise $HOST:7300 --out result-$I.json
hotshard bench merge result-*.json --lost 1
```

All other settings are the defaults. The pool was 62% live and the cleaner was at work in every run. In the first series 19 nodes were stewards until the kill.
The benchmark checks every value, audits the budgets and checks a sample of order. No history was recorded for the independent checker.

Valkey's generators use `--via valkey --addresses … --gather-us N`. Each primary has a replica on the next machine, with Reno, `TCP_NODELAY` and huge pages, and is not pinned.
Loading took 206 and 197 s for hotshard, and 170 and 150 s for Valkey.

## Rates

The series ran in the order of the table. A failed request counts as 2,007 ms. *Completed* is the share of lookups, and *unknown* updates are among the failed ones.

| Series | Offered | Completed | p50 | p99 | Auctions failed | Updates failed | Unknown | MB/s from a server, mean |
|---|---|---|---|---|---|---|---|---|
| hotshard, first | 1M | 100% | 19.1 | 49.4 | 0 | 1,428 | 0 | 28 |
| | 2M | 100% | 21.0 | 53.0 | 0 | 2,529 | 0 | 51 |
| | 4M | 100% | 25.6 | 98.8 | 142 | 113 | 0 | 94 |
| | 8M | 87.8% (7.0M) | 40.7 | 2,007 | 1.10M | 1.96M | 13 | 156 |
| | 12M | 72.6% (8.7M) | 128 | 2,007 | 3.82M | 11.7M | 440,665 | 173 |
| | 16M | 64.3% (10.3M) | 303 | 2,007 | 6.54M | 25.6M | 646,328 | 201 |
| Valkey, 36 primaries, gather 4,000 | 1M | 100% | 142 | 1,098 | 0 | 0 | 0 | 31 |
| | 2M | 97.9% | 235 | 1,933 | 0 | 0 | 0 | 59 |
| | 4M | 95.5% | 363 | 5,866 | 12,167 | 435,115 | 405,983 | 114 |
| | 8M | 72.9% (5.8M) | 2,007 | 8,716 | 1.78M | 9.05M | 4.78M | 176 |
| | 12M | 61.7% (7.4M) | 2,007 | 7,012 | 4.59M | 18.7M | 7.70M | 209 |
| | 16M | 46.1% (7.4M) | 2,007 | 5,341 | 8.64M | 28.9M | 8.15M | 209 |
| Valkey, 24 primaries, gather 8,000 | 1M | 100% | 16.5 | 34.8 | 0 | 0 | 0 | 30 |
| | 2M | 100% | 18.7 | 39.9 | 0 | 0 | 0 | 58 |
| | 4M | 100% | 22.3 | 58.4 | 0 | 0 | 0 | 115 |
| | 6M | 98.8% | 33.8 | 3,080 | 0 | 186,661 | 186,661 | 171 |
| | 8M | 76.5% (6.1M) | 2,007 | 5,014 | 1.86M | 5.42M | 1.34M | 180 |
| hotshard, second | 2M | 100% | 19.2 | 50.2 | 0 | 19,352 | 0 | 56 |
| | 6M | 99.5% | 24.3 | 220 | 27,076 | 9,204 | 0 | 132 |

Valkey's first set-up was a poor one for this network, whose cost is by the packet. At 1M a server machine passed 78,000 packets a second, against 52,000 in
the second set-up and 13,000 for hotshard. **Compare with the second set-up.** We tried no third, so Valkey may do better still.

## Failed updates

At 1M and 2M, all the failed updates were refusals, in bursts of one to seven seconds. The burst at 1M came just after 35 shards had moved, and those at 2M came with no move.
In the second series' burst, about 3,500 updates failed each second. One steward then served 3,200 writes a second while it relocated 27,000 records a second.
Once its part of the round was done it served 7,300, and no more updates failed.

The first series' last run, at 4M, began 8 s after the overload at 16M had ended. For the 10 s before its kill, 25,000 to 44,000 requests a second failed. In 4 s of that, two stewards stood out:

| Steward | Shards | Writes served a second | Relocations a second | Busy |
|---|---|---|---|---|
| One whose host took half a core | 48 | 1,200 | 22,400 | 53% |
| Another | 56 | 9,000 | 32,100 | 67% |
| A usual one | 47 | 20,200 | 27,700 | 37% |

All three slow stewards kept cleaning at about the usual pace while they served few writes. A key queue that waits for the log's window goes to the front if it is for upkeep, and a write is refused after 250 ms there.
So a steward whose log is slow can spend its whole window on relocations, even while the pool has ample room. That fits the counters, but we did not trace it or try a change.

## The double failure

A node and a memory server were killed together, 10 s into a run at 4M.

| | First series | Second series |
|---|---|---|
| The killed node's shards | 0 | 63 |
| Before the kill | Updates were already failing, as above. | None failed until the last second. |
| The first 2 s: updates failed, and unknown | 133,317 and 2,220 | 680,367 and 12,060 |
| From then until the run ended | 88 s | 48 s |
| In that time: updates failed, and unknown | 724,984 and 2,881 | 288,975 and 0 |
| In that time: p99 | 537 | 2,007 |
| Auctions failed in the whole run | 172,421 (0.9%) | 257,747 (2.2%) |
| Repair of 21 GB, under traffic | 180 MB/s | 202 MB/s |
| Repaired when the run ended | 76% | 47% |
| 250 GB would take | 23 minutes | 21 minutes |

The first repair ended about 118 s after the kill, and we did not wait for the second. We added the second series because the first had killed no steward, and had followed an overload.
In the second, most failures fell in the first 6 s after the kill.

## CPU profile

These are 5 s of samples at 16M, with `perf record -e cpu-clock -a`. The figures are in cores.

| Part | A steward with 66 shards | A node with none | A memory server |
|---|---|---|---|
| The node's or server's thread | 0.85 | 0.72 | 0.39 |
| Of that, in the kernel | 0.19 | | 0.20 |
| The generator | 0.25 | 0.37 | |
| The tunnel | 0.42 | 0.41 | 0.55 |
| The kernel's workers for the virtual devices | 0.35 or more | 0.33 or more | 0.29 or more |
| Idle | 2.08 of 4 | 2.02 of 4 | 5.73 of 7 |

The steward's profile is flat. `Origin::poll` has 10% of its thread, `Index::search` 6%, `Writes::advance` 5%, and `peer_frame`, `Index::find` and `Reads::answer` 4% each.
`Region::execute` has 41% of the server's thread. At 16M the stewards' threads are near their limit and the servers' are not, while 21 of the 40 nodes hold no shards.

## Other checks on these machines

We ran the simulator's seeds 0 to 99,999 twice. Each time one seed failed a check of progress, and none failed any other check.

| Commit | Seed | What happened |
|---|---|---|
| `f2fca90` | 81667 | As links healed, a deposed leader advised a move to a node that its successor had left out, and that node was evicted. `cae8227` fixes it. |
| `cae8227` | 88501 | Nine of ten nodes were cut from two servers. Seven were evicted, and the two servers were given up 2.1 s after the cut, just after the cluster should have settled. **This is not fixed.** |

A memory server in a cgroup (version 1) with a limit of 1 GiB refused a region of 2 GiB, and named the cgroup and its free memory. It started with 512 MiB.
