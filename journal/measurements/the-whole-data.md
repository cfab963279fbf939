# 4 billion keys

Date: 2027-01-10

## The question

Does the store hold 4 billion keys of `auction`? They should load in under 15 minutes. The bidders should then complete 80% of what their links allow, with no failed request.
After the loss of a node and a server, repair should end, and a random sample of 100M keys should read back right.

Two replicas take 4.1 TB, and the largest machine that we can have in numbers has 32 GiB. So the smallest cluster that can say has 160 servers, beside 40 bidders and three coordinators. Each step was [rehearsed at a tenth](a-tenth-of-the-data.md).

## The answer

**It held them, and none of 536M checked lookups was wrong. Every other target was missed or not reached.**

| Target | Seen | Verdict |
|---|---|---|
| A load of under 15 minutes | 30.7 minutes, with [help](#what-we-did-by-hand) | Missed |
| 80% of the links' 39M lookups a second | 7.4M at most, or 19% | Missed |
| No failed request | 2% of the updates failed even at 2M | Missed |
| Repair ends | After a server's loss it ended in 25 s. After that of a node and a server, 8 copies were still missing when the run was cut off, at 93 s. | Half shown |
| 100M keys read back | The load had used the time for it. | Not run |

This is one run of `5bc1cf57`, and took 980 core-hours. Times are in ms unless marked, pairs are p50 and p99, and a failed request counts as 2 s.

## Set-up

Bidders and coordinators had 4 virtual cores (AMD EPYC) and 16 GiB, and servers 8 and 32 GiB. Traffic was encrypted, and went through tunnels on those cores, so speeds vary by up to twice.
Of 48 hosts we took the 40 least crowded as bidders. With all at once, the median one read 355 MB/s, wrote 610, and did about 340 each way together. An idle ping took 2.2 and 7.

```sh
hotshard memory-server --memory 31000MiB --delay-us 10
hotshard coordinator ... --nodes 40 --shards 65536 --segment-size 16MiB --expected-keys 4000000000
hotshard bench generator auction --keys 4000M --node-memory 5600MB --load-window 32768 --rates 2M,4M,8M,12M,16M,4M \
    --duration 20 --kill-at 10 --kill-for 170 --read-back=100M --index $I --count 40 ...
```

**The bidders' memory was 15% of the data's 1.5 TB,** and 18% with the seven stewards that we added. We had meant to give them enough for all the cleaner's lists, but no setting does that.
The planner calls as many stewards as makes the index two thirds of a budget, so more memory only means fewer stewards. It did not matter here: the pool was at most 84% used and never `Tight`, and no steward walked its index after the load.

The benchmark checked every value, audited the budgets after each rate, and checked the order of a sample to within 5.3 ms. No history was recorded for the independent checker.

## Where the time goes

### The load

| Phase | Took | The limit | Half, 90% and all were done after |
|---|---|---|---|
| The servers take their memory | 36 s | | 15 s for 138 of 160, and 27 s for 158 |
| The stewards write their tables, with 180M keys stored meanwhile | 236 s | 20 GB out of each bidder: 33 s | About 100, 185 and 236 s |
| The whole load, with that | 1,841 s | 151 GB out of each: 250 s at 610 MB/s | 1,813, 1,830 and 1,841 s |

So the load took seven times its limit, and the tail is no part of that. After the tables it stored 2.4M keys a second, between 1.1M and 3.4M in any half minute. We had expected 6M to 7M.

| The median host, up to the 90% | Computing | In the kernel | Idle | Taken by its host | Of which its tunnel | MB/s out |
|---|---|---|---|---|---|---|
| Bidder, 4 cores | 0.8 | 1.4 | 1.6 | 0.1 | 0.6 | 92 |
| Server, 8 cores | 0.1 | 0.8 | 6.8 | 0.3 | 0.25 | 2, and 17 in |

The disks did nothing. A ping took 7.6 and 34. The leading coordinator's own threads took 0.7 of a core.

**The stewards mostly waited for whichever was slowest.** Keys spread evenly over the shards, so each loader's window fills with the keys of the steward that does least for each of its shards.
Those wait 500 ms at their origin, are refused, and are repeated. A third of all attempts went that way.
The slowest was another host every minute or two: one with a slow processor or link, or one whose host took 1.5 to 2 cores for a while. One such held the whole load to 1.4M keys a second.
The planner moved nothing for that. It had left the stewards with 470 to 2,194 shards each, from the minutes of the tables.

Even in the best minutes a steward stored only 85,000 keys a second, with its thread 70% busy, against 170,000 in the rehearsal. It sent about 9,000 frames a second to the pool and 8,000 to its peers. No function had over a tenth of its time.

**The tables were late on ten stewards,** which made 7 or 8 a second where the others made about 20. Their rounds took 10 to 18 ms, and were spent on writes that were then refused. A million writes ended as `UNKNOWN` in those minutes, and were repeated. Only 3,000 did in the rest of the load.

### What we did by hand

At its first pace the load would have outlasted the machines. So this is not a run of the store by itself.

| Seconds into the load | What | What it gained |
|---|---|---|
| 298 | We drained the four most crowded servers, which took 90 to 140 s. | Nothing that we could see. The load ran at 1M to 2.4M meanwhile. |
| 533 to 1,265 | Ten times we gave a slow steward 110 ms of delay for about 8 s, so that the judge would empty it. There is no command that moves shards. | The best step went from 2.8M to 3.3M. Others lost, since the shards went to the steward that had been emptied before. |
| 1,180 | We added seven stewards with no bidder, of which the planner called five. | From 1.3M to 2.3M, together with emptying four more |
| 1,784 | We killed a server, since the time for the planned kill might not come. | See [the kills](#the-kills). |

While servers were drained, the leader's main thread was 93% busy, against 26%. Half of that was `Map::harm_in_row`: our `status` every 3 s and the four `drain` commands each go over the whole map whenever a copy is missing.

### The rates

There were 155 servers and 41 stewards. Each rate ran for 20 s.

| Offered | Ping | Lookups completed | Auctions | Updates | Updates failed, and `UNKNOWN` | Shards moved | Bidders with no failed auction | A bidder's cores: computing, in the kernel, idle |
|---|---|---|---|---|---|---|---|---|
| 2M | 15, 39 | 99.99% | 54, 193 | 148, failed | 2%, none | 1,057 | 39 | 0.6, 1.6, 1.7 |
| 4M | 18, 61 | 98.8% | 97, failed | 185, failed | 5%, 508 | 2,838 | 36 | 0.8, 1.7, 1.5 |
| 8M | 17, 62 | 6.7M | 266, failed | 219, failed | 10%, 1,157 | 4,352 | 6 | 0.9, 1.7, 1.3 |
| 12M | 16, 65 | 6.8M | 549, failed | 289, failed | 33%, 9,877 | 6,681 | 0 | 1.0, 1.7, 1.2 |
| 16M | 17, 69 | 7.4M | Failed | Failed | 50%, 6,775 | 3,188 | 0 | 1.1, 1.7, 1.2 |

**The limit.** A bidder received about 530 bytes for each lookup, or 360 without the tables of shards that moved. So links of 355 MB/s allow 39M. An auction needs two round trips, which is 4.4 ms on the idle network.

**A bidder was bound by its frames.** Each round sends one to nearly every server. At 2M that was 24,000 frames a second from each bidder, with two lookups for each.
Its tunnel then took 0.7 of a core, and its pings took seven times as long as when idle, though hosts took only 0.03 cores from the median bidder. The stewards with no bidder sent half as many frames, and had round trips of 6 to 9 where the median bidder had 19.
From 8M on the node's thread was on a core or waited for one 93% of the time. A server's thread took 0.16 of a core at every rate. The bidders that failed most had the slowest rounds, and their hosts took little.

**Updates failed because some logs' windows were tiny.** At 2M three stewards logged only 1 MB/s, with nearly every write waiting for the window, and their threads half idle. In the load they had logged 25 MB/s.
At higher rates such spells lasted 3 to 10 s. They befell all 36 stewards that were bidders, in 7 to 32 of 84 samples each, and the others in 4 samples together. A model found [a trap that fits](../bugs/overload/a-window-stuck-at-its-least.md). Its cure has not run at this size.

**The planner then made it worse.** It takes such refusals for a steward's ceiling, and moved 44,000 shards in 260 s. Each has a table of 6 MB, so heirs had 260 GB to read beside the lookups.

### The kills

| | A server, late in the load | A node and a server, at 4M |
|---|---|---|
| Lost | 26 GB, with 856 tables | 27 GB, with 856 tables, and about 700 shards |
| Stale tables were rebuilt after | 16 s | 15 s |
| Repair | Ended after 25 s | 8 copies were missing after 93 s |
| Live nodes evicted, and `Tight` | None | None |
| Requests | The load slowed from 3.0M to 2.2M for 20 s. | In the next 15 s, 5% of lookups and of updates failed, and 5,400 updates ended as `UNKNOWN`. In the 9 s before, 2% and 10% had failed. |

All the rates ran after the first kill and its repair, so their lookups checked repaired data.
The second kill's figures are from the nodes' counters. That run was cut off before the generators reported, so **its answers were not checked**. No segment or table ever counted as lost or unreadable.

### Memory

The pool held 4.13 TB, which is 1,033 bytes a key, and the index took 150 GB. The leading coordinator took 0.4 GB.
A bidder's process took 6.8 GB until late in the load, and the median one 8.3 GB at the end. One that had given its shards away and got others three times reached 10.5 GB, on a budget of 5.6. We did not find out how much of that was the generator's.

## Wrong guesses

- We blamed crowded servers for the slow load, and drained four. The slowest stewards stayed as slow.
- We then blamed them for the stuck logs, since a spell lasted for about one segment's bytes. But no server's round trip averaged over 27 ms, where the median was 22.
- The rehearsal's wide run had 30M keys and four bidders, and led us to expect 11M lookups a second. The try that was given up had loaded at 96,000 keys a second for each steward with 160 servers, but we planned with the 170,000 of 16.

## What stands in the way

1. **A round has a frame for every server.** With 160, frames fill a bidder's host before lookups do. Every read has two servers to choose from, so a round could use far fewer. With 12 large servers the problem should not arise, but no such run has been made.
2. **A load goes at the pace of its slowest steward.** The planner should move shards off one whose bulk writes are refused for long. The tables should not wait behind writes that will be refused.
3. **The planner answers refusals with moves,** even if they wander from steward to steward.
