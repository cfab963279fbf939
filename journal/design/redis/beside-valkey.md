# `auction` through the port, beside Valkey Cluster

Date: 2027-01-08

With 40 generators on 32 cores, the port [failed 3M](redis-versions.md) lookups a second within 10 ms, and Valkey Cluster passed 4M.

## Where the time went

These are nanoseconds for each lookup, from one profile each on 8 cores of a busy VM, at 1.4M and 1.2M.

| | Generators | Port's thread | Node's thread | Memory servers | Primaries | Replicas |
|---|---|---|---|---|---|---|
| hotshard | 1,050 | 1,050 | 1,970 | 460 | | |
| Valkey | 1,620 | | | | 2,400 | 580 |

We had expected parsing or the hand-over to stand out. Parsing took 18 ns. The copy into the reply took 163, the kernel 290, and no other function 40.
The same code takes 110 to 220 ns a key with warm caches, so the rest is cache misses all over. We put the roofline at about 400: 200 in the kernel, 60 for the copy, and the warm cost of reads and writes.
The port's thread is still at about 950. The gains came from waits, and from where the processes run.

## What changed

**A read that found the older version takes the newer answer.** Two overlapping reads of one key on one connection must not go backwards. If the later had the older version it ran again, and all replies behind it waited.
We had ruled out giving it the earlier read's answer, as that may be from before the later command was sent. But that cannot be so here. The later read saw its version at some instant after it was sent.
The newer version was seen after that instant, and before now. So it was current while the later command was under way.

The answer is copied if it is at most 1 KiB and has not been sent yet. In 7 s at 1M on nine connections, that settled 2,365 of 2,413 such reads. Another 2,409 differed where one had no version, because the reader had referred it to the node.
Those took 214 rounds, which remain. We counted these, and did not time the change by itself.

**Live writes were taken for a bulk job.** A client with a connection only for writes has 64 or more in flight, and looks nothing up on it. Each wrong verdict held a few writes for 250 µs times the number in flight, and all replies behind them.
At 500 in flight that is 125 ms. Now a connection that has been found live is no longer suspected each time it passes 64. If it later looks like a fixed window, no write waits longer than that verdict has stood.
The price is that a real bulk job on such a connection gets about eight windows through early. This too was not timed by itself.

**The benchmark treated the port worse than the library.** Its memory servers had no cores of their own, a generator ran far from its node, and writes went out every 500 µs where Valkey's gather for 15 ms. They now gather for 4 ms.

**A batch's values start to load as soon as the port has it.** The copy fell from 122 to 87 ns a lookup, and the pass that asks for them rose from 19 to 35. That is one run each, and little more than noise.

## Splits

One run of 3 s for each cell, with 5M keys and 40 generators on an idle AMD EPYC with 32 hyperthreads. Cells have the auctions' p99 in ms. Processes keep to groups of two cores unless they *roam*, and lookups gather for 1 ms unless it says otherwise.

| Set-up | 3M | 4M | 5M | 6M |
|---|---|---|---|---|
| **14 nodes, 4 servers** | 5.0 | 6.2 | 12.5, and later 41.2, 10.8, 18.8 | 389 |
| The same, with no gathering | 4.7 | 7.1 | 36.4 | |
| 10 nodes, 4 servers, roaming | 6.9 | 9.3 | 356 | |
| 14 nodes, 6 servers, roaming | | 26.9 | 301 | 922 |
| 14 nodes without shards, 14 stewards, 4 servers | | 9.7 | 70.1 | 1,065 |
| 10 nodes without shards, 6 stewards, 4 servers, roaming | | 12.0 | 36.9 | 395 |
| Valkey, 16 primaries, 1.5 ms* | | 16.2 | 3,244 | 2,966 |
| Valkey, 16 primaries, 2.5 ms* | | | 24.3 | 1,229 |
| Valkey, 16 primaries, 2.5 ms, roaming | | | 21.6 | 1,122 |
| Valkey, 20 primaries, 2.5 ms, roaming | | | 29.7 | 246 |

The host withheld 30 s of CPU from the two marked *, and under 3 s from any other group of runs. So the failure of Valkey at 4M shows nothing, and it has passed that rate before.
**The port now passes 4M too, and neither passed 5M.** With 20 primaries Valkey completed 95% of 7M, which the port was not offered. It completed 97% of 6M.

Nodes without shards had been our guess for the next gain. They did worse in both trials.

## What failed: one thread for port and node

That spares the wake-ups between them, and the values' move between cores. 4486aed8, "Try one thread for the port and its node under load", has the port drive the node and sleep in it for up to 300 µs.
These ran in turn on 8 cores of a busy VM, with 12 generators and 2 servers, for 3 s a rate.

| Nodes | p50 at 1.1M, ms | Their cores at 1.1M | Completed of 1.6M |
|---|---|---|---|
| **3, with two threads** (first and last run) | 3.4, 2.9 | 3.2, 3.0 | 100, 100% |
| 3, with one | 11.5 | 2.9 | 30% |
| 6, with one, each on a core | 2.9 | 3.8 | 89% |
| The same, spinning as a node with one core does | 3.1 | 4.1 | 73% |
| 6, with one, in groups of two cores | 4.4 | 3.6 | 92% |

One thread saved at most a tenth of the CPU, and was full sooner. Twice the nodes cost more than that. At 0.8M, in an earlier set, it did have the lower median, of 2.1 ms against 2.6.
