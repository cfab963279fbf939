# Where the time goes

Date: 2027-01-10

This is `auction` with 40 bidders, 12 memory servers and 20M keys, in a plain release build of b5c31266.
**It is not the full size** of 4 billion keys on separate machines, since no cluster was available. All processes shared one virtual machine with 32 CPUs of an AMD EPYC and 125 GiB, which ran nothing else.
So a "machine" below is a process, and the network is loopback. The memory servers shared 6 cores, and the bidders shared the other 26 in groups of three or four to two cores.

```sh
tools/bench/time_shares.py record out hotshard bench auction --nodes 40 --memory-servers 12 --cores 32 \
    --even-memory --keys 20M --warm-up 2 --ageing 10 --duration 40 --rates 6M
tools/bench/time_shares.py report out
```

Three fresh clusters each ran 6M lookups a second. The first then ran 1M, and the second 16M. Figures that are set apart by commas or semicolons are of those three runs, in order. No answer was wrong.

## The table

| Offered | 1M | 6M | 16M |
|---|---|---|---|
| **Against the limit** | | | |
| Passed the limits of 10 and 50 ms | Yes | 0 of 3 | No |
| Lookups answered a second | 1.0M | 6.0M each | 11.5M |
| Time that those lookups took | 40 s | 40 s | 40 s |
| Least time for them, at [the limit](#the-limit) of 12M a second | 3.3 s | 20 s | 38 s |
| CPU time for a lookup, in µs (the model's is 1.4 to 1.8 at its limit) | 19.9 | 3.79, 3.81, 3.80 | 2.66 |
| Cores used, of 32 | 19.9 | 22.7, 22.8, 22.8 | 30.7 |
| Cores that the host took | 0.17 | 0.20, 0.12, 0.19 | 0.01 |
| **Seconds until half / 90% / the last of the bidders had finished** | | | |
| Joining | | 1.58 / 1.58 / 1.58; 0.84 / 0.84 / 0.84; 0.71 / 0.71 / 0.72 | |
| Loading | | 7.60 / 7.79 / 7.79; 6.49 / 6.90 / 6.97; 6.10 / 6.41 / 6.55 | |
| Overwriting to start the cleaner, summed over 50 rounds | | 9.03 / 9.20 / 9.33; 8.95 / 9.13 / 9.24; 8.35 / 8.50 / 8.59 | |
| The run | 40.11 / 40.11 / 40.11 | 40.12 / 40.13 / 40.13; 40.11 / 40.13 / 40.15; 40.12 / 40.13 / 40.14 | 40.33 / 40.61 / 40.71 |
| From a shift until 500 ms within the limit began, for the shift that took longest | 0 / 0 / 0.4 | 0 / 1.0 / 1.2; 0.6 / 1.7 / 2.8; 0 / 0.6 / 0.6 | Never |
| **Requests, in ms** | | | |
| Auctions: p50 / p99 / p99.9 | 1.75 / 4.48 / 10.2 | 3.07 / 10.7 / 23.7; 3.10 / 11.0 / 28.9; 3.10 / 9.34 / 20.0 | 848 / timed out |
| Updates: p50 / p99 / p99.9 | 7.39 / 19.8 / 28.8 | 16.9 / 34.6 / 51.7; 16.9 / 34.0 / 50.9; 17.0 / 33.3 / 46.6 | 901 / timed out |
| The auctions' p99 in the 2 s after the worst shift | 6.78 | 18.6, 12.5, 14.8 | Timed out |
| The auctions' p99 that half / 90% / all of the bidders kept | 4.08 / 5.12 / 5.34 | 10.7 / 11.8 / 15.1; 10.8 / 12.2 / 13.8; 9.15 / 10.8 / 11.8 | Timed out |
| **Percent of a thread's time: computing / kernel / disk / waiting for a core / asleep** | | Third run | |
| A bidder's calling thread | 16 / 19 / 0 / 9 / 55 | 26 / 15 / 0 / 13 / 45 | 34 / 10 / 0 / 48 / 8 |
| A bidder's node thread | 0 / 1 / 0 / 2 / 97 | 0 / 1 / 0 / 5 / 94 | 12 / 5 / 0 / 51 / 32 |
| A memory server | 6 / 34 / 0 / 13 / 47 | 11 / 29 / 0 / 12 / 49 | 17 / 25 / 0 / 24 / 34 |
| A coordinator's Raft thread | 5 / 2 / 0 / 4 / 89 | 10 / 5 / 0 / 11 / 74 | 11 / 5 / 0 / 44 / 40 |
| A coordinator's disk thread | 1 / 1 / 1 / 1 / 97 | 3 / 2 / 4 / 4 / 87 | 3 / 3 / 3 / 19 / 72 |
| A bidder's loading thread, until 90% had loaded | | 27 / 26 / 0 / 39 / 9 | |
| **Percent of CPU time: computing / sending / receiving / polling and waking / other** | | Third run | |
| Bidders | 45 / 38 / 8 / 7 / 1 | 62 / 26 / 7 / 4 / 1 | 75 / 14 / 5 / 2 / 4 |
| Memory servers | 14 / 63 / 11 / 8 / 4 | 27 / 54 / 11 / 6 / 2 | 40 / 44 / 11 / 3 / 2 |
| **Percent of the slowest 1% of auctions that fell in** | | | |
| The worst tenth of the bidders | 17 | 16, 15, 17 | 18 |
| The worst tenth of the time, in steps of 100 ms | 78 | 72, 88, 72 | 17 |
| The 2 s after shifts, which are a fifth of the time | 25 | 30, 17, 26 | 19 |

The load is open loop, so every bidder stops offering at 40 s, and the run's tail shows in the latencies. The other two runs at 6M had shares within three points of the third's.

## The limit

The limit is measured, with the model of [the roofline](roofline.md), before and after the store's runs. The model has the same processes, sockets, table reads and records.
It has no recovery, leases, deadlines or shifts, its memory servers have a core each, and its trials last 2 s. It is not in this repository.

| Lookups a second | Period in ms | p99 in ms, before and after | Cores used |
|---|---|---|---|
| 6M | 0.6 | 5.78, 2.16 | 21.7, 21.8 |
| 9M | 1 | 5.96, 5.28 | 19.3, 19.3 |
| 12M | 1 | 5.16, 17.9 | 21.6, 21.6 |
| 12M | 2 | 13.0, 9.62 | 18.5, 16.6 |
| 16M | 1 | 57.5, 19.9 | 25.0, 22.3 |
| 16M | 2 | 91.6, 54.2 | 23.0, 19.9 |
| 20M to 32M | 2 | 100 or more | 23 to 30 |

We take 12M, the highest rate at which any trial stayed within 10 ms. That is the best that we have seen this hardware do, and no proof that nothing is faster.
The store just missed at half of it, so **it is somewhat more than twice from the limit**. Without a limit on time it answers 11.5M. In runs of 5 s its p99 was 14.3 ms at 8M and 104 ms at 10M.

## What the threads waited for

At 6M a calling thread's sleep was a timed rest until its next round or request, in three quarters of the samples, and so was a memory server's in two thirds. Almost none showed a wait for a lock or a socket, and the rest were not resolved.
The node's thread stands by while the caller drives the node. No bidder or memory server waited for a disk.

## Why the last were last

These are correlations, and no trial has confirmed them.

- **The phases have no long tail.** The last bidder loaded within 0.14 s of the 90th percentile. In the first run the slowest had queued for a core about twice as long as the fastest.
- **Slow requests come in moments, and not from slow bidders.** A tenth of the time has 72 to 88% of them, and a tenth of the bidders only 15 to 17%. Shifts account for little more than their share.
- **Those moments go with queues for cores, and with hedged reads.** Over steps of 100 ms, the p99's correlation is 0.51 to 0.61 with the first and 0.49 to 0.82 with the second. With cleaning it is under 0.1, and with the host's share at most 0.23. We do not know what starts such a moment, or whether hedges cause it or follow it.
- **The slowest bidders queued longest for a core**, with a correlation of 0.65 to 0.81. In the second and third runs, most of them were in the one group that has four bidders on two cores.

## What stands in the way

No speed work was done on these figures. They point to three things.

1. Rounds cost much the same whatever they carry. 1M lookups use 19.9 cores and 6M use 22.8, and at 6M sending and receiving take a third of the bidders' CPU time and two thirds of the servers'.
2. At 6M, nine cores are idle while about seven of the bidders' threads stand in queues for one. Each bidder is bound to two shared cores, so a burst cannot use the idle ones. Separate machines would not have this.
3. At saturation three quarters of the bidders' CPU time is computing, and a lookup takes 1.5 to 1.9 times the model's. Only less work for each lookup raises that rate.

## How it was counted

Time on a core and time waiting for one are the scheduler's counts for each thread. The kernel's ticks split the first into user and kernel time, and `perf` at 49 Hz splits the kernel's by stack.
On loopback, "sending" includes delivery to the receiver's socket. "Disk" is the share of samples, ten a second, in which a thread was in any uninterruptible wait. "Asleep" is the rest.
The calling thread both makes the load and does most of the node's work, and the table does not separate the two.
The sampler took about 0.13 of a core, besides `perf`, which may have cost the narrow misses: [without it](final-check-0.5.0.md#what-the-fixes-cost), quiet runs had a p99 near 7 ms.
