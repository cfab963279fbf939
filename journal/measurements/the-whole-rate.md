# 25M lookups a second for five minutes

Date: 2027-01-10

## The question

Do 40 bidders complete 25M lookups and 3M updates a second over a billion keys of `tiny-values`, for five minutes and with the cleaner at work, with no failed request and half of Valkey's p99?
At 20M, does the loss of a node and a server fail no update? If not, what is the highest rate with no failed request?

One machine has neither the cores nor the memory to say. The smallest cluster that can has the target's 40 bidders, and 32 servers, since one of their links carries about 300 MB/s.

## The answer

**All three are missed. The first run completed 98.7% of the lookups and 99.8% of the updates at 25M, where Valkey completed 88.5% of each. The second completed 89.6% and 98.1%, and a short one with fewer keys 94.9% and 97.8%.** No answer was wrong in any run, and 100M keys were read back after each kill.

- **Some request failed at every rate from 4M on.** None did at 2M, which only the short run tried. In the first run, up to 14M, all failures of a rate were at one bidder. Valkey failed none up to 20M, since its generators queue what hotshard refuses.
- **The p99 is not half of Valkey's at 25M,** since over 1% of the auctions failed. At 14M and 20M the first run's was a sixth of Valkey's or less. At 4M and 8M, Valkey's was the lower.
- **The kill failed 1.3% of the updates in the first run, and 30% in the second,** in which seven live stewards were evicted and no put was stored for about 30 s. [Repeated once with bounded walks](#the-kill-again-with-bounded-walks), it evicted no live steward but failed 44%.

Each figure is from one run. Times are in ms unless marked, pairs are p50 and p99, and a failed request counts as 2 s.

## Set-up

Bidders had 4 virtual cores (AMD EPYC), 32 servers had 5, and three coordinators 4. Traffic went through tunnels on those cores, so speeds vary by up to twice. hotshard's links were encrypted, and Valkey's were not.
With all at once, a bidder read 312 to 637 MB/s and wrote 248 to 316. An idle round trip took 1.4 to 3.0, and 4 to 17 at p99.

| Run, in their order | Commit | Keys | Taken by the host from the median server, and the worst bidder, at 25M |
|---|---|---|---|
| First | `c29ac494` | 1,000M | 0.16 and 0.6 cores |
| Valkey 9.1, with 64 primaries and `--gather-us 8000` | The same | 1,000M | 0.12 and 0.7 |
| Second | `52d108af`, with a rule for the period that was not kept | 1,000M | 0.44 and 1.5 |
| Short | `78718022`, without that rule | 250M | 0.46 and 1.3 |

```sh
hotshard memory-server --memory 15000MiB --delay-us 10
hotshard coordinator ... --nodes 40 --shards 16384 --segment-size 16MiB --expected-keys 1000000000
hotshard bench generator tiny-values --keys 1G --node-memory 1600MB --load-window 32768 --wake-cleaner \
    --rates 4M,8M,14M,20M,25M,20M --durations 20,20,20,20,300,20 --kill-at 15 --kill-for 60 --read-back=100M ...
```

The pool was 64% live and about 95% used, and 36 bidders were stewards. The cleaner ran from 14M on, and at 25M it moved 1.1M records a second in the first run.
The benchmark checked every value, audited the budgets, and checked the order of a sample to within 8 ms. No history was recorded for the independent checker.

## Where the time goes

| Load | Half of the bidders done | 90% | The last | A bidder's cores: computing, in the kernel, idle, taken by its host |
|---|---|---|---|---|
| First | 186 s | 213 s | 235 s | 0.8, 1.2, 1.7, 0.1 |
| Second | 218 s | 261 s | 289 s | 0.7, 1.2, 1.8, 0.2 |
| Valkey | 73 s | 74 s | 75 s | 0.3, 0.8, 2.8, 0.1 |

The first load sent 19 GB out of each bidder, so links of 280 MB/s would allow 68 s. Its first 45 s went to the tables. It then stored 7M keys a second, with the median steward's thread 70% busy and the busiest 90%. The last loaders had got the least credit, or were on crowded hosts.
In the second, a steward that lost 2 cores to its host held all loaders up for another 40 s. A server took its 15 GB in 7 to 28 s with several threads, against 31 to 57 s in the first run with one.

| Offered | Run | Ping | Lookups completed | Auctions | The worst shift's p99 | Updates | Updates failed | Bidders with no failed auction | A bidder's cores, as above |
|---|---|---|---|---|---|---|---|---|---|
| 4M | First | 4.2, 29 | 99.9% | 22, 196 | 180 | 49, 279 | None | 39 | 0.5, 1.3, 1.9, 0.1 |
| | Second | 4.5, 24 | 99.9% | 21, 118 | 131 | 51, 200 | 0.01% | 39 | 0.5, 1.3, 1.9, 0.1 |
| | Valkey | 4.7, 28 | 100% | 17, 76 | 74 | 22, 100 | None | 40 | 0.3, 1.5, 1.8, 0.2 |
| 8M | First | 4.2, 24 | 99.9% | 25, 137 | 210 | 56, 177 | 0.002% | 39 | 0.6, 1.3, 1.9, 0.1 |
| | Second | 4.8, 24 | 98.9% | 25, failed | Failed | 59, 272 | 0.4% | 39 | 0.6, 1.3, 1.8, 0.2 |
| | Valkey | 4.7, 24 | 100% | 18, 86 | 111 | 23, 124 | None | 40 | 0.3, 1.5, 1.8, 0.1 |
| 14M | First | 4.6, 27 | 99.8% | 32, 142 | 142 | 76, 228 | 0.03% | 39 | 0.8, 1.3, 1.7, 0.1 |
| | Second | 4.8, 28 | 98.0% | 31, failed | Failed | 81, failed | 1.3% | 31 | 0.8, 1.3, 1.6, 0.2 |
| | Valkey | 4.9, 34 | 100% | 37, 1,958 | 1,229 | 27, 227 | None | 40 | 0.4, 1.4, 1.9, 0.1 |
| 20M | First | 4.6, 27 | 99.7% | 38, 195 | 234 | 88, 348 | 0.2% | 37 | 0.9, 1.4, 1.5, 0.1 |
| | Second | 4.9, 35 | 97.6% | 36, failed | Failed | 89, 758 | 0.9% | 31 | 0.9, 1.3, 1.6, 0.1 |
| | Valkey | 5.1, 24 | 96.7%, the rest late | 49, 1,212 | 963 | 31, 285 | None | 40 | 0.5, 1.4, 1.8, 0.1 |
| **25M, 300 s** | First | 5.0, 30 | **98.7%** | 49, failed | Failed | 100, 313 | 0.16% | 11 | 1.1, 1.4, 1.4, 0.1 |
| | Second | 4.8, 32 | 89.6% | 123, failed | Failed | 91, failed | 1.9% | 0 | 1.0, 1.3, 1.5, 0.1 |
| | Valkey | 4.8, 29 | 88.5% | 573, 2,736 | 3,146 | 35, failed | 11% | 0 | 0.5, 1.4, 1.9, 0.1 |
| 25M, 90 s | Short | 7.0, 45 | 94.9% | 75, failed | Failed | 132, failed | 2.2% | 0 | 1.2, 1.4, 1.2, 0.2 |
| 2M, 15 s | Short | 5.3, 28 | 100% | 22, 99 | 112 | 51, 178 | None | 40 | 0.4, 1.3, 2.0, 0.3 |

**The limit.** An auction needs two round trips, which is 10 ms at these pings' median. But each trip waits for the slowest of about 15 servers, and a ping's p99 is 30. The links would allow about 100M lookups a second, at 170 bytes each.

At 25M in the first run, a bidder's two threads took 0.66 and 0.39 of a core, and waited for one for 0.20 and 0.16 more. Its tunnel took 0.5. Neither thread has a function with over a tenth of its time.
A server's thread took 0.34 of a core, and the leading coordinator 0.5. A Valkey host's four processes took 1.35. The pool was never `Tight`, no node was evicted, no server was set aside, and 530 shards moved.

**Why the last were last.** Five bidders had 73% of the first run's failed auctions at 25M. Two lost up to 2 cores to their hosts at times. Three lost little, but seemed to have slow processors, and their pings took two to four times as long as the others'.
They took that for late servers, and so hedged 12,000 to 44,000 reads a second where others hedged 2,000. The one that we followed also shed for 5 to 9 s at the start of each rate, until its reader was detached.
All of Valkey's bidders failed alike, with requests that their generators never sent, since too many were under way or overdue. We take that for one primary that could not keep up.

**Why the second run was worse.** Its hosts were more crowded. Besides, a round begins at most 2,048 keys, and the bidders that shed made 170 to 330 rounds a second, while those with 350 or more shed next to nothing.
That commit no longer took a backlog for full frames, so by reading, nothing shortened the period. The short run, without that rule and on hosts at least as crowded, shed half as much.
So the rule probably explains a part, and the hosts the rest. But that run had a quarter of the keys, and no other change since the first run was ruled out. It also moved 4,807 shards at 25M, and had 79 `UNKNOWN`.

## The kills at 20M

| | First, 60 s | Second, 100 s | Short, 45 s |
|---|---|---|---|
| Lookups completed, over the whole run | 98.1% | 90.3% | 97.2% |
| Updates failed | 2.3M | 80M | 1.5M |
| Of those, `UNKNOWN` | 22,832 | 265,921 | None |
| Live stewards evicted | None | 7 | None |
| Repair | 87% done, at 221 MB/s | 93% done, and ended 10 s after the traffic | Ended after 25 s |

In the first run nearly all `UNKNOWN` came 5 to 8 s after the kill. A few stewards lacked the memory for the cleaner's lists, and walked their whole index three times in 3 s. Nothing was freed for 24 s, and repair's tail was tables, at 6 a second.

In the second, 16 stewards walked at once and the queue grew to 1,277 victims. The evictions came 12 to 35 s after the kill. In five of the six that we looked at, the steward's thread ran for 0.9 s or more of that second while its host took little.
So they were probably turns of over a second. All seven were among those that walked the most. [Walks have been bounded since](../design/space/after-a-kill-at-size.md), and [the kill was repeated](#the-kill-again-with-bounded-walks).

The runs above and those of [the rehearsal](a-tenth-of-the-data.md) took about 400 core-hours.

## The kill again, with bounded walks

With the second run's settings and the [changes that followed it](../design/space/after-a-kill-at-size.md), does the kill at 20M still get live stewards evicted?
For how long is the pool `Tight`, how many updates fail or end as `UNKNOWN`, when does repair end, and is any answer wrong? The cascade was seen only at this size, so the cluster is the same 75 machines.

**No live steward was evicted and no answer was wrong, but puts stopped for longer: the pool was `Tight` for about 46 s, and 44% of the updates failed.**
This is one run, of `6fb7581e`, with more bidders on crowded hosts and a fuller pool at the kill. So it does not say what the changes alone did to the `Tight`, for better or worse.

It had no ladder: `--rates 20M,20M --durations 45,20 --kill-at 15 --kill-for 100`. It took 85 core-hours. The load took 365 s, and 100M keys were read back at the end. No history was recorded for the independent checker.

| The last 115 s, with the kill at 15 s | Second run | Again |
|---|---|---|
| Cores taken by the host: the median bidder, the worst, the median server | 0.14, 1.4, 0.41 | 0.11, 2.1, 0.21 |
| Bidders that lost over a core | 1 | At least 4 |
| Ping | 5.1, 33 | 4.6, 72 |
| Pool used 3 s before the kill | 95.2% | 97.7% |
| The dead steward's shards, and the most that one heir got | 393, 316 | 433, 32 |
| Live stewards evicted | 7 | None |
| `Tight`, in samples 3 s apart | From 19 to 48 s after the kill | From 3 to 31 s, and from 37 to 49 s |
| Lookups completed | 90.3% | 91.5% |
| Updates failed | 80M, or 30% | 117M, or 44% |
| Of those, `UNKNOWN` | 265,921 | 3,153: 465 before the kill, 2,577 in the next 2 s, and 111 later |
| Stale tables: at the kill, and 10 s later | 1,046, 904 | 1,004, 511 |
| The last table was repaired after | 108 s, once the traffic had ended | 77 s |
| Repair ended after | 108 s | 101 s, as the traffic ended. Only 2 copies were missing from 83 s on |

**The 45 s before, with no fault, were bad too.** They completed 75.9% of the lookups and failed 16% of the updates, 27,830 of them as `UNKNOWN`. The second run had completed 97.6% at 20M, with none.
Hosts took 0.32 cores from the median bidder and 2.0 from the worst two, and a ping's p99 was 96. Two stewards were judged late, and 5,605 shards moved.
Up to 31 stewards walked tables at once, and nothing was freed for about a minute, which is why the pool was so full. An heir owes every victim until it has counted, so the moves probably held up the cleaner.
We did not separate the hosts from the sudden start at 20M, or from the changes since the second run.

**In the `Tight`** nearly every put was refused, and table repair stood still three times. The cleaner moved 3M to 5M records a second in bursts, which filled the pool to 99.6%.
The leader withdrew 641, 893 and 1,263 victims at 13, 27 and 45 s. Each time most of the freeing came 6 to 9 s later, after the last few stewards had ended their walks. The fastest walkers were nearly all stewards of over 440 shards, which lack memory for their lists.

**The failures before that kill are still unexplained.** A repeat was planned, but [the run with 4 billion keys](the-whole-data.md) took all our time on large clusters. That run also had thousands of moves with no fault, which followed [refusals by stuck logs](../bugs/overload/a-window-stuck-at-its-least.md).

## What stands in the way

1. **A kill at this size can stop puts for most of a minute.** The burst of cleaning fills the pool, and freeing waits for the last steward's walk. In one run with bounded walks, that no longer led to evictions.
2. **A slow bidder sheds its own auctions,** and no move relieves that. A rule of no failed request cannot hold on hosts that lose half their cores.
3. **A load goes at the pace of its slowest steward,** and takes three times as long as Valkey's.
