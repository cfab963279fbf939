# Two threads and narrow homes, timed on loopback

Date: 2027-01-10

Since [the last timing](calm-on-loopback.md), the store has gained a detached reader, narrow homes, new windows and fewer wakes. This asks what they do together.

**With 40 bidders the new build passes 4M, where 0.5.0 passes 6M and Valkey Cluster 3.5M. So the highest rate that passes has fallen by a third.**
A lookup takes about 420 bytes, few batches take a third round, and a kill fails no request. No answer was wrong.

## Method

Commits `bd8873d4` (0.5.0) and `d92e775f` (new) ran in turn, three times each, in plain release builds on a 32-vCPU AMD EPYC. Valkey Cluster, from conda-forge, ran after each run of 0.5.0.

```sh
full="--keys 20M --warm-up 1 --ageing 2 --nodes 40 --memory-servers 12 --cores 32"
quarter="--warm-up 1 --nodes 10 --memory-servers 3 --cores 24"
hotshard bench auction $full --even-memory --duration 5 --rates 3M,4M,5M,6M,7M,8M,16M  # 0.5.0 up to 7M
hotshard bench auction $full --via valkey --primaries 12 --duration 5 --rates 3M,3.5M,4M
hotshard bench auction $full --even-memory --duration 10 --rate 3.2M --kill-at 2       # 4M in the third run
hotshard bench auction $quarter --keys 20M --ageing 2 --duration 5 --rates 5M,6.25M
hotshard bench auction --keys 4M --warm-up 1 --ageing 2 --nodes 26 --memory-servers 2 --cores 32 \
    --even-memory --duration 5 --rates 2M,3M,4.17M
hotshard bench clustered $quarter --keys 4M --ageing 0 --duration 4 --rates 2M,3.5M,5M --policy planner  # and static
```

- Runs of 5 s are too short for a headline figure.
- Live data filled 60% of the pool, and 51% at the pool slice. Little or nothing was cleaned at the first rate of each list, and over 200 segments at each later one.
- The host kept the cores waiting for 26.8, 5.0 and 2.1 s in the rounds with 0.5.0, Valkey, the slice and `static`, and for 1.1, 1.2 and 1.9 s in the others. Of the 26.8 s, 25 fell on 0.5.0.

A cell has the three runs in order, and times are in ms. A run also fails if its p99 is over the limit just after a shift. CPU time is that of all processes, generators included.

## Full shape, with limits of 10 and 50 ms

| Rate | Store | Passed | Auctions' p50 | p99 | p99.9 | Updates' p50 | p99 | µs a lookup |
|---|---|---|---|---|---|---|---|---|
| 3M | New | 2 | 3.1, 2.9, 2.9 | 14.5, 5.0, 5.3 | 24, 6.3, 7.5 | 12.5, 11.5, 12.4 | 34, 22, 23 | 7.3, 7.6, 7.5 |
| | 0.5.0 | 2 | 3.9, 2.8, 2.7 | 29.7, 5.4, 4.6 | 47, 7.5, 6.1 | 18.8, 14.1, 13.2 | 45, 26, 24 | 6.5, 7.4, 7.4 |
| | Valkey | 3 | 2.5, 2.8, 2.4 | 4.9, 5.3, 4.9 | 5.8, 10, 5.9 | 10.6, 10.6, 10.3 | 19, 20, 19 | 7.0, 7.1, 6.9 |
| 3.5M | Valkey | 3 | 3.6, 3.8, 3.1 | 6.3, 6.9, 8.1 | 8.3, 8.2, 10 | 11.3, 11.7, 11.0 | 21, 21, 21 | 6.3, 6.4, 6.1 |
| 4M | New | 3 | 3.6, 3.5, 3.5 | 8.6, 7.4, 7.3 | 13, 14, 10 | 16.0, 14.8, 15.8 | 32, 29, 30 | 5.9, 5.8, 5.7 |
| | 0.5.0 | 3 | 3.6, 3.3, 2.9 | 8.8, 6.2, 5.0 | 15, 8.2, 6.2 | 18.6, 17.7, 15.5 | 33, 30, 28 | 5.5, 5.8, 5.6 |
| | Valkey | 0 | 5.4, 5.3, 5.6 | 136, 14.3, 12.0 | 174, 18, 15 | 12.9, 13.4, 13.4 | 162, 28, 27 | 5.6, 5.8, 5.6 |
| 5M | New | 1 | 4.1, 4.1, 3.7 | 10.4, 11.0, 8.4 | 14, 15, 11 | 18.4, 18.3, 17.7 | 35, 36, 33 | 4.8, 4.8, 4.6 |
| | 0.5.0 | 3 | 3.5, 3.5, 3.4 | 8.3, 6.4, 6.5 | 13, 8.6, 11 | 18.6, 18.3, 18.0 | 33, 32, 32 | 4.7, 4.8, 4.7 |
| 6M | New | 0 | 4.7, 4.9, 4.3 | 12.8, 12.4, 12.2 | 18, 17, 16 | 21.4, 21.8, 20.4 | 40, 42, 40 | 4.1, 4.0, 4.0 |
| | 0.5.0 | 3 | 3.8, 3.8, 3.8 | 9.5, 7.4, 7.3 | 17, 11, 10 | 19.6, 19.3, 19.2 | 35, 34, 34 | 4.1, 4.2, 4.1 |
| 7M | New | 0 | 6.4, 7.4, 5.8 | 16.3, 18.8, 14.1 | 21, 27, 19 | 26.2, 28.3, 25.3 | 52, 56, 47 | 3.6, 3.6, 3.5 |
| | 0.5.0 | 0 | 4.7, 5.0, 4.7 | 13.4, 12.3, 10.5 | 26, 22, 17 | 21.9, 22.3, 21.4 | 42, 41, 39 | 3.7, 3.8, 3.7 |
| 8M | New | 0 | 9.3, 10.8, 8.8 | 89, 85, 44 | 283, 233, 86 | 34.0, 39.9, 33.5 | 121, 134, 105 | 3.4, 3.5, 3.3 |

All these runs completed their rate and failed no request, except that 880 auctions failed in the first at 8M.

| New build | Batches over two rounds, % | Bytes a lookup | Period |
|---|---|---|---|
| 3M | 6.7, 2.9, 3.6 | 395, 396, 398 | 1.2, 1.1, 1.1 |
| 4M | 4.5, 4.7, 3.8 | 438, 438, 431 | 1.4, 1.3, 1.3 |
| 5M | 4.2, 4.0, 4.0 | 422, 426, 423 | 1.6, 1.5, 1.4 |
| 6M | 5.7, 5.4, 5.9 | 417, 415, 414 | 1.8, 1.8, 1.6 |
| 7M | 7.1, 9.0, 7.9 | 418, 417, 417 | 2.3, 2.6, 2.0 |
| 8M | 14, 26, 14 | 420, 420, 418 | 3.2, 3.4, 3.0 |
| 16M | 63, 91, 88 | 481, 485, 443 | 10.5, 7.7, 6.9 |

### Offered 16M, about twice the capacity

| | First run | Second | Third |
|---|---|---|---|
| Lookups completed a second, and as a share of those at 8M | 4.33M, 54% | 6.09M, 76% | 7.19M, 90% |
| Updates completed a second | 0.90M | 1.58M | 1.12M |
| Auctions that failed | 3.08M | 2.50M | 2.17M |
| Updates that failed | 4.47M | 0.66M | 3.01M |
| Those with an unknown outcome | **18,106** | 0 | **1,359** |
| Updates' p50 | 1,917 | 1,036 | 1,401 |
| µs a lookup | 6.8 | 5.1 | 4.3 |

The aim is 90%. Over half of the auctions failed in each run, so they have no p50. The unknown outcomes were not traced.

### A node and a memory server killed

Each run had 80% of the highest rate that its round had passed. No auction or update failed. Over the whole 10 s each missed the limit of 10 ms.

| | 3.2M | 3.2M | 4M |
|---|---|---|---|
| Auctions over 40 ms in the first 2 s, % | 0.009 | 0.008 | 0.006 |
| Auctions' and updates' p99 then | 16, 291 | 13, 301 | 14, 281 |
| Auctions over 40 ms in the rest of the repair, % | 0.09 | 0 | 0.18 |
| Auctions' and updates' p99 then | 20, 48 | 15, 40 | 27, 59 |
| Auctions' p50 and p99 in the whole run | 3.6, 15.7 | 3.4, 12.5 | 4.0, 20.9 |
| Updates' p50 and p99 in the whole run | 15, 50 | 14, 42 | 18, 59 |
| Batches over two rounds, bytes and µs a lookup | 5.8%, 513, 7.2 | 5.1%, 507, 7.2 | 7.5%, 482, 5.9 |
| Seconds from the kill to the end of the repair | 5.0 | 5.0 | 5.4 |
| Repair in MB/s, and minutes for 250 GB at that rate | 519, 8.0 | 517, 8.1 | 474, 8.8 |

0.5.0 was not killed in this sitting. Its own 80% would be 4.8M, which is a harder case.

## The new build with limits of 2 and 10 ms

Every run completed its rate and failed no request.

| Shape and rate | Passed | Auctions' p50 | p99 | Updates' p50 | p99 | Over two rounds, % | Bytes | µs a lookup |
|---|---|---|---|---|---|---|---|---|
| Quarter scale, 5M | 3 | 1.07, 0.94, 1.03 | 1.82, 1.64, 1.70 | 4.6, 4.2, 4.5 | 7.5, 7.0, 7.4 | 6.6, 6.0, 6.1 | 368, 368, 368 | 2.5, 2.4, 2.5 |
| 6.25M | 1 | 1.19, 1.03, 1.08 | 2.69, 1.69, 2.62 | 5.7, 5.2, 5.3 | 11.3, 8.0, 10.1 | 17, 11, 13 | 389, 388, 386 | 2.5, 2.3, 2.3 |
| Pool slice, 2M | 2 | 1.30, 1.43, 1.25 | 1.92, 2.06, 1.90 | 4.6, 4.8, 4.5 | 7.6, 7.7, 7.5 | 1.0, 0.9, 1.3 | 404, 404, 405 | 7.5, 7.4, 7.7 |
| 3M | 0 | 1.60, 1.66, 1.70 | 2.62, 2.59, 2.77 | 5.3, 5.4, 5.6 | 9.0, 8.9, 9.5 | 1.1, 1.2, 1.5 | 434, 431, 438 | 5.3, 5.3, 5.2 |
| 4.17M | 0 | 2.05, 2.04, 2.02 | 3.63, 3.47, 3.36 | 6.8, 6.7, 6.8 | 12.4, 12.0, 12.0 | 2.8, 2.4, 2.5 | 424, 427, 424 | 4.0, 3.9, 4.0 |
| `clustered`, planner, 2M | 3 | 0.93, 0.91, 0.91 | 1.45, 1.35, 1.38 | 4.6, 3.9, 3.9 | 8.0, 6.9, 7.0 | 6.7, 2.1, 2.5 | 441, 435, 434 | 5.0, 4.2, 4.2 |
| 3.5M | 0 | 1.05, 1.03, 0.98 | 1.78, 1.88, 1.74 | 5.4, 5.0, 4.9 | 14.0, 10.5, 10.4 | 17, 14, 13 | 480, 497, 481 | 3.5, 3.5, 3.4 |
| 5M | 0 | 1.29, 1.44, 1.14 | 6.7, 23.4, 3.6 | 7.0, 7.7, 6.0 | 27, 95, 38 | 21, 35, 22 | 494, 488, 501 | 2.9, 2.9, 2.8 |
| `clustered`, static, 2M | 3 | 0.92, 0.91, 0.94 | 1.42, 1.38, 1.50 | 4.3, 4.2, 4.3 | 7.8, 7.7, 7.9 | 3.6, 3.4, 2.9 | 430, 428, 429 | 4.7, 4.4, 4.7 |
| 3.5M | 3 | 1.00, 1.00, 0.95 | 1.94, 1.71, 1.84 | 4.8, 4.8, 4.6 | 9.9, 9.7, 9.7 | 6.9, 14, 5.9 | 476, 467, 469 | 3.4, 3.4, 3.3 |
| 5M | 0 | 1.13, 1.25, 1.21 | 25.9, 24.1, 10.9 | 5.3, 5.8, 5.7 | 67, 65, 45 | 14, 22, 19 | 470, 470, 469 | 2.6, 2.7, 2.7 |

- At quarter scale, 6.25M is on the edge. [An earlier sitting](where-full-shape-goes.md), with fewer keys and shorter runs, passed it three times with the reader detached and once without. That comparison was not repeated here.
- At the pool slice each server got 29 to 31 frames a period, and at full shape 26 to 30 up to 7M.
- In these short runs the planner passes no higher rate than static placement. At 3.5M its updates are just over their limit, and those of `static` just under it. At 5M its auctions' p99 was the lower in each round.

## What this leaves

At 6M both builds take the same CPU time to within 4%, and leave about a quarter of the machine idle. So the new build's auctions wait longer, and do not cost more.
One batch in 18 takes a third round there, which may be enough to set the p99. This sitting did not find which change is the cause. The next step is to time the commits between the two at 6M.

These were not measured: `storm`, `tiny-values`, tokio tasks, the Redis port, the loss of a rack, encrypted links, a guided build, and Valkey or 0.5.0 with fewer than 40 bidders.
