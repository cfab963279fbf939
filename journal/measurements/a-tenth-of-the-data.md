# A rehearsal of 4 billion keys, at a tenth

Date: 2027-01-10

## The question

The run with 4 billion keys of `auction` has one try. Does each of its steps work when a bidder has as many keys, bytes and links as it will have then, and how long does each take?

The smallest cluster that can say has 4 bidders with 100M keys each, and 16 hosts for the pool. Its 520 GB do not fit one machine.

## The answer

**Each step works, and no answer was wrong. A bidder loads its 100M keys in 11.5 minutes, if its host is not crowded.** Three things were missed.

- **With 160 servers, a bidder completes only 280,000 lookups a second,** which is about a third of what its link allows. With 16 it completed 500,000 and failed nothing.
- **One crowded steward holds the whole load up.** The first try was given up for that.
- **Repair did not end** in the 170 s after the kill, and requests failed in 43 of those seconds. Each survivor had 13 times as much to do as it will at full size.

Each figure is from one run. Times are in ms unless marked, and pairs are p50 and p99.

## Set-up

Bidders had 4 virtual cores (AMD EPYC) and 16 GiB, the pool's hosts 8 and 32 GiB, and three coordinators 2. Traffic was encrypted, and went through tunnels on those cores, so speeds vary by up to twice.
A bidder read 322 to 559 MB/s from the pool's hosts and wrote 679 to 754. Doing both, it read 178 to 370. A round trip took 2.1 to 2.4, and 4 to 8 at p99.

No single layout is a true tenth. At full size a bidder reads from 160 servers, but a steward's tables are on about a dozen. So we ran both.

| Run | Servers | Keys | Commit |
|---|---|---|---|
| Given up | 160 of 3,100 MiB | 400M | `c29ac494` |
| Large | 16 of 31,000 MiB | 400M | `c29ac494` |
| Wide | 160 of 3,100 MiB | 30M | `52d108af` |

```sh
hotshard coordinator ... --nodes 4 --shards 6554 --segment-size 16MiB --expected-keys 400000000
hotshard bench generator auction --keys 400M --node-memory 5600MB --load-window 32768 --rates 400k,800k,1200k,1600k,2M,600k \
    --duration 20 --kill-at 10 --kill-for 170 --read-back=10M --index $I --count 4 ...
```

## Where the time goes

These are the steps of the large run. A bidder's cores are the median's, over the whole step.

| Step | Took | The limit | The first, half and all were done after | A bidder's cores: computing, in the kernel, idle, taken by its host |
|---|---|---|---|---|
| The servers take their memory | 106 s | | 70, 79, 106 s | |
| Writing the large tables, beside the load | 67 s | 19 GB out of each bidder: 27 s | | |
| The load, with that | 689 s | 151 GB out of each: 215 s at 700 MB/s, or 500 s at 300 | 634, 648, 689 s | 0.9, 1.1, 1.7, 0.2 |
| Reading 10M keys back | 11.5 s | | | |

In the load a steward stored about 170,000 keys a second, and its thread was busy for three quarters of the time without its socket calls. It sent 219 MB/s. The last loaders were those that got the least credit, which was up to twice as much for one origin as for another.
The pool then held 412 GB, which is 1,030 bytes a key. A bidder's index took 3.85 GB, and its process 6.1 GB, or 6.7 after the kill.

| Offered to each bidder | Run | Ping | Lookups completed | Auctions | Updates | Updates failed | MB/s in | Its cores, as above |
|---|---|---|---|---|---|---|---|---|
| 100,000 | Large | 2.6, 10 | 100% | 10, 31 | 24, 57 | None | 37 | 0.5, 1.2, 2.1, 0.5 |
| | Wide | 5.1, 32 | 100% | 38, 126 | 72, 196 | None | 39 | 0.7, 1.3, 1.8, 0.5 |
| 200,000 | Large | 2.6, 12 | 100% | 12, 39 | 28, 70 | None | 68 | 0.6, 1.2, 1.9, 0.3 |
| | Wide | 5.2, 36 | 99.8% | 54, 208 | 88, 179 | None | 65 | 0.8, 1.2, 1.6, 0.5 |
| 300,000 | Large | 2.6, 12 | 100% | 14, 45 | 33, 77 | None | 101 | 0.7, 1.1, 1.9, 0.1 |
| | Wide | 6.9, 41 | 93% | 141, failed | 143, 295 | 0.2% | 103 | 1.1, 1.4, 1.2, 0.6 |
| 400,000 | Large | 2.7, 11 | 100% | 17, 54 | 42, 88 | None | 135 | 0.9, 1.3, 1.5, 0.2 |
| | Wide | 6.9, 40 | 71% | 233, failed | 153, failed | 9% | 109 | 1.1, 1.4, 1.1, 0.5 |
| 500,000 | Large | 3.1, 17 | 100% | 26, 146 | 58, 188 | None | 169 | 1.0, 1.3, 1.4, 0.3 |
| | Wide | 6.2, 35 | 56% | 287, failed | 170, failed | 23% | 107 | 1.1, 1.4, 1.2, 0.4 |

In the wide run the thread that reads was on a core, or waited for one, 94% of the time. A bidder sent 19,000 to 21,000 frames a second to the pool, against 5,000 in the large run.
Its hosts were also more crowded, the pool's most of all, the judge left it only three stewards, and its commit was later. So the number of servers may not explain all of the difference.
With four bidders, a quarter of the keys have their steward at home. So a lookup took 336 bytes, which is less than it will among 40.

## The kills

| | Large | Wide |
|---|---|---|
| Offered to each survivor | 150,000 | 200,000 |
| Lost | A quarter of the shards, and 26 GB | A third of the shards, and 0.25 GB |
| Auctions and updates that failed | 3.8% and 1.5% | 5.6% and 4.3% |
| `UNKNOWN`, and live nodes evicted | None | None |
| Repair | 65% done after 170 s, at 102 MB/s | Ended after 7.2 s |

In the large run, the heirs' threads were full for 25 s while they loaded tables, and 911 shards did not fit their memory. Then the three repaired about 2.5 tables a second together. In both runs most failures were at one crowded bidder.

## The try that was given up

One bidder's host took 1.7 to 2.3 of its 4 cores. Three stewards had written their tables after about 65 s, and it needed 115. No shard can move while it has a draft, and every loader's window fills with the keys of the slowest steward, so the load stood nearly still meanwhile.
The judge emptied that node 140 s into the load. The other three then stored 96,000 keys a second each, with 15,000 frames a second, since each had tables on half of the 160 servers.
The crowded bidder's own share went at 11,000 keys a second, which would have taken over two hours. We replaced its host.

## What we changed

- A server takes its memory with several threads. [With 15 GB](the-whole-rate.md) that took 7 to 28 s, against 31 to 57.
- A trial of these scripts on one machine found that [many servers stalled the leader](../bugs/coordinators/many-servers-stalled-the-leader.md).
- A shard that loses its first draft gets the expected size in one step. No run here lost a steward that early.

## What to try next

Let the planner move a shard whose first draft has not been begun, which is cheap now. And send each round to fewer servers where there are many, since every read has two to choose from.
