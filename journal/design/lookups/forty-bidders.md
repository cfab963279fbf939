# Raising the rate with 40 bidders

Date: 2027-01-06

## The problem

With paced rounds, datagrams and two sides in place, 40 + 12 on one machine passed 1M lookups/s and Valkey Cluster passed 3M. At 1M the store already used 26 cores.

## How it was measured

Cells are p50 / p99 in ms for `auction`. "Full" is 40 + 12 on a 32-vCPU Zen 3 virtual machine, with 5M or 10M keys and one run of 2 or 3 s for each cell.
"Half" is 18 + 5 on 14 cores of a Zen 5, while its other cores compiled. A file changed the settings inside a running cluster, so that neighbouring cells share
their data and their minute. The switches are in 74504f5, 82e8802, 6a883cf and 8d3e16d, and 6417031 removed them.

The host mattered as much as most settings. In the first sweep it took half of the machine's CPU time, and both stores collapsed at 3M: hotshard completed
74 to 94% with 12 stewards and 31 to 78% with 21, and Valkey 63%. Later, losing one core's worth of time doubled the p99.

## Where the time goes

At half shape and 1.3M, a lookup cost 7.2 µs: 2.9 in the node's own code, 1.8 in its kernel calls, 1.2 in the generator and 1.0 in the memory servers. No source line had
over 2.5%. A load that misses the caches takes 180 to 260 ns there, and 10 ns if it is prefetched. Even a table of 19 KB missed on each wake. A datagram cost its
sender 8 µs and its receiver 2 µs, and a request to a memory server cost 40 µs at its four ends.

We had blamed wakes. That was wrong: with no rests, long rests or aligned rounds, half shape used the same 8.0 to 8.6 cores. Frames and cold caches are the cost.

## What each change gained by itself

| Change | Where | Before | After |
|---|---|---|---|
| A rest counts from the last look at the sockets, not from the end of the turn | Half, two pairs | 4.4 / 13.8, 4.7 / 11.1 | 3.7 / 10.4, 4.1 / 12.4 |
| A steward breaks off its work on the pool's links after 100 µs | Half, two pairs | 3.7 / 10.4, 4.1 / 12.4 | 3.7 / 7.8, 4.0 / 9.2 |
| The same | Full, 3.5M | 7.6 / 21 | 6.9 / 24 |
| 10 stewards, not 21. Fourteen gave 6.9 / 24 | Full, 3.5M, period near 3 ms | 6.9 / 37 | 4.7 / 9.0 |
| The period is 3 ms, not what queueing at the pool gave | Full, 10 stewards | 3.7 / 9.4 at 2M | 4.7 / 9.0 at 3.5M, on the same 24 cores |
| Each process stays on a pair of cores | Full, 3.5M | 4.7 / 9.0, 24.4 cores | 4.1 / 7.1, 22.2 cores |
| Slices of 1 ms, not 100 µs | Half, three pairs | 4.9 / 12.0, 4.2 / 8.8, 5.3 / 11.7 | 4.5 / 12.6, 4.3 / 8.4, 4.4 / 8.6 |
| No fetcher for a node that mostly stewards | Half | Fetchers took 0.4 to 1.1 cores | Not timed alone at full shape |
| Jobs lie in a ring by id, and a frame's replies are prefetched together | Half, profile | About 290 ns a lookup in the job table | Under 50 ns |
| [Cheaper writes](../writes/steward-time.md) | | | A quarter off a steward's own time |

The last two slice pairs had 2 ms. With 100 µs, half of a node's context switches were forced.

**Fewer stewards gained most, and it needs memory.** With equal shares of 20% of the data, the index fills 21 nodes. The benchmark now gives the same total
unevenly, as an operator can. With equal shares and all the other changes, 2M gave 5.5 / 10.4 and 3M gave 7.4 / 16.6.

**Pairs of cores are the benchmark's gain, not the store's.** On separate machines a process has its caches to itself anyway. Valkey's processes can be placed by the same rule. At 3.5M it then gave 4.4 / 8.8, and without it 4.0 / 7.4 in another sitting.

## The period

Full shape is best near 3 ms and quarter scale near 0.5 ms. The old rule looked only at a node's own links and at the pool, so fewer stewards *shortened* the period.

| Option | Result |
|---|---|
| More weight on the pool's queueing (5 or 8 in place of 3) | Good at full shape. At quarter scale and 4M it gave 2.0 / 7.9 against 1.3 / 3.0, since larger frames look like longer queues. |
| Stewards measure their socket time, and ask for the period that makes it a quarter of the thread | Too long: 4.5 ms at full shape, and 1.6 / 2.7 at quarter scale and 3.5M. Reading costs more than we had counted. |
| The same with 40% | 4.5 / 10.8 at full shape and 4M. At quarter scale, 1.27 / 2.45 against 1.15 / 2.13 with 60%. |
| **30%, less the period that the node's own links already earn** | Chosen. It gives about 3 ms and 0.5 ms. |

## What did not help

| Trial | Result |
|---|---|
| All nodes begin their rounds at the same moments | It saved 1 to 2.4 cores at full shape. Latency was level at first (4.9 / 8.7 against 4.7 / 9.0), and worse in the paired runs (5.1 / 13.4 against 3.9 / 7.7). On real machines it would also make bursts. |
| Rests of a fifth of the period, and 350 µs at the servers | It looked better in three single comparisons, so we took it. In paired runs it lost: 4.7 / 10.4 and 4.6 / 10.1, against 4.4 / 8.7 and 4.4 / 8.6. |
| No rest while only two replies are missing | 4.4 / 10.4 and 3.9 / 7.7, against 4.3 / 9.5 and 4.1 / 9.5. That is noise. |
| No rests at all | The p99 rose from 11 to 17 ms, and from 8 to 26. |
| A higher priority for stewards and servers | 5.9 / 15.5 against 5.2 / 13.7. |
| Reading records before the round's answers are all in | The same p50, with 70% more frames to the pool. |
| Sending less often to servers that only writes wait for | 7% fewer pool frames, and no gain in latency. |
| Looking for long turns | Of a 10 s run, 26 turns in all took over 1.5 ms of CPU time. The tail is waiting for a core. |

## A few callers that each wait for one key

Eight Redis clients had lost half of their rate to gathering, because their replies are on the way back for so long that all eight are seldom in the node at once.
Sixteen callers or fewer with one key each now never gather. Eight clients made 17,500 `GET`s a second before, and 37,600 and 33,400 after. Release 0.1.0 made 41,400 and 39,700.

## What is left

With overload shed, full shape answered 6.4M lookups/s within 40 ms, so the passing rate is bound by latency and not by work. A cold lookup is woken six times, and Valkey's twice.
Three times Valkey's rate would be over 10M, where the generators alone take 9 of the 25 cores that the test host gives. A steward on several cores would allow fewer than ten stewards, and is the next thing to build.
