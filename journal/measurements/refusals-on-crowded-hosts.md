# Why updates are refused on crowded hosts

Date: 2027-01-10

## The question

[On 75 machines](first-run-with-credit.md), 7% of the updates were refused at a light load, and the first load mostly waited. Which rule refuses them, and what are the windows then?
One machine shows refusals too, but only under pauses that we make up. What the delays of real hosts look like decides the design, so the trace is taken on a small cluster of them.

## The answer

**A steward on a crowded host cut its log's window to nothing, and all else followed.** Its writes waited for the log, that wait cut every origin's credit, and their lines refused what had waited.
Credit's own round trips were seldom the cause. The second source was the windows for reads, which also fell to nothing: a crowded bidder then refused batches in waves, and writes with them.

Bidders had 4 cores, memory servers 2, and three coordinators had machines of their own. Traffic went through tunnels on those cores. Each figure is from one run, and no answer was wrong.
The builds counted each refusal by its place in the code, and kept the spread of every window and round trip for each 2 s.

## The trace

The first cluster had 16 bidders and 12 servers, and commit `41dea8a2`. A bare ping took 3.9 ms, and 30 at p99. At 6M lookups a second, 2% of the updates were refused.

| Refused by | Updates | Where |
|---|---|---|
| The origin, in proportion to its batches | 107,935 | Most on the bidder whose host took 1.1 of its cores |
| A line, for its wait | 88,103 | 99% for the steward on that host |
| A steward, as too late | 3,737 | |

These are two spans of 2 s at that steward. Times are in ms, as least, median and 90th percentile.

| Span | An append's round trip | The log's window | Appends in flight | Wait for the log | Credit |
|---|---|---|---|---|---|
| Usual | 10, 26, 44 | 989 KiB | 451 KiB | 0, 0, 19 | 383 KiB |
| Refusing | 13, 30, 53 | 66 KiB | 32 KiB | 0, 187, 252 | 15 KiB |

**With a fourteenth as much in flight, appends took no less time.** So that queue was not the log's. The target was about 22 ms over a least round trip of 1 ms, which the host never showed again under load.

## Before and after

The second cluster had 28 bidders, 20 servers, 40M keys and 8,192 shards. The new build ran first, and had [the new windows](../design/overload/windows-and-noise.md) in an early form, with room to spare for bulk writes too, and the old rule for shedding writes.
**The hosts were noisier for the old build,** as the pings show, so part of each gain is theirs.

| Offered | Build | Ping | Lookups completed | Auctions | Updates | Updates refused | Of those, by lines |
|---|---|---|---|---|---|---|---|
| 1.4M | Old | 5.9 / 47 | 100% | 42 / 139 | 60 / 406 | 0.23% | Nearly all |
| | New | 4.6 / 27 | 100% | 28 / 84 | 46 / 154 | None | |
| 5.6M | Old | 6.5 / 54 | 96% | 58 / failed | 97 / failed | 8.5% | 57% |
| | New | 4.3 / 35 | 99.4% | 33 / 393 | 59 / 297 | 0.33% | None |
| 9M | Old | 7.2 / 56 | 85% | 113 / failed | 159 / failed | 26% | 50% |
| | New | 5.4 / 50 | 90% | 67 / failed | 107 / failed | 7.8% | 8% |

Latencies are p50 / p99 in ms. Valkey had 20 primaries and their replicas on the servers' machines, and the busiest had a tenth of a core idle. It took 157 / 1,516 at 1.4M and completed 1.8M at most, so that cluster was too small for it.

## The load

The loads took 60 s with the old build, 55 with the new and 29 with Valkey. They had two causes of their own.

- **For 24 s, one steward held up all loaders.** Its host took 1.5 to 1.9 of its 4 cores, and no shard was moved away. A loader's window fills with the keys of its slowest steward.
  That log's window was still cut at times, and it then made a third of its appends.
- **For the last 26 s, every steward yielded to the benchmark itself.** The first loader to end looked up 28 keys five times a second, to see who else had. That passed for auctions.
  Bulk writes then get what is to spare, and any wavering of over 1 ms in the pool's round trips counted as none. So each put waited its 250 ms.
  The benchmark now looks up one key at a time, and wavering counts only beyond four times the least round trip.

## A third cluster

It had the same shape, the final windows but for pressed writes, and the day's other changes. **Its hosts were the noisiest yet,** and the worst lost 2.1 of its 4 cores. No answer was wrong.

| Offered | Ping | Lookups a second | Updates a second | Auctions | Updates failed | Of the refusals traced, by lines |
|---|---|---|---|---|---|---|
| 1.4M | 8.1 / 86 | 1.39M | 167,000 | 51 / 848 | 0.37% | 70% |
| 5.6M | 7.7 / 93 | 5.17M | 646,000 | 69 / failed | 3.9% | 5% |
| 9M | 8.0 / 103 | 7.20M | 940,000 | 145 / failed | 13% | 33% |
| 18M | 11.6 / 103 | 6.38M | 967,000 | Failed | 55% | 25% |

Nearly all of the other refusals came from bidders that were shedding their own lookups. Offered two and a half times its best rate, the cluster completed 89% of that, and more updates than at any other rate.
On one machine, 10 nodes with their own threads and 3 servers shared eight cores. Offered 3M they completed 2.48M lookups and 355,000 updates a second, and offered 6M, 1.89M and 313,000. That is 76% and 88%, and the generators took a third of the time.

**Of the 28 loaders, 27 were done in 14 to 20 s, and the last took 83.** No log held up the load any more. That loader's host was crowded, with round trips of 15 to 25 ms where the least were far shorter.
Its puts took 35 ms once they were sent, but waited up to 500 ms for credit, and it stored 13,000 to 23,000 a second.

## What two round trips allow

A model drew the cloud network's pauses and stalls for one bidder and its servers, with no loss, no queue and no hedge.

| Rounds, and servers in each | p50 | p99 | Measured at 0.5M |
|---|---|---|---|
| One to six, as for Valkey | 4.5 | 31 | 5.8 / 36 |
| Two to three | 5.0 | 38 | 7.9 / 53 |
| Three to three | 8.1 | 45 | |
| Four to three | 11.6 | 52 | |

**With three servers, two rounds cannot match Valkey's p99.** Each circle of the floor then has all three, so no hedge gets past a paused one. The rest is presumably loss, and the further rounds of batches that wait for a watermark.

Half of the auctions missed 20 ms on a network that pauses each process a tenth of the time, and delays one packet in a hundred with all behind it. These runs of 4 nodes and 4 servers at 600,000 lookups a second had no deadline.

| Noise | hotshard | Valkey |
|---|---|---|
| Pauses | 6.1 / 50 | 6.0 / 55 |
| Late packets | 12.1 / 47 | 7.7 / 32 |
| Both | 19.8 / 69 | 14.5 / failed |

So the late packets cost it, once in each round, and shedding has no part: no lookup was shed. Reading only tables gave 18.6 / 68. Hedges had used their whole budget in every run.
Valkey's last cell is from a run with the deadline. That failed 5% of its auctions though 63% took over 10 ms, so it is not held to 20 ms as the library is.
