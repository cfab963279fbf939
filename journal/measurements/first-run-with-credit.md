# Credit, the judge and the queue of victims on 75 machines

Date: 2027-01-10

## The question

0.5.0 collapsed in its first load on 73 machines. Credit, longer-lived signs of life and one judge of health end that collapse on one machine, but only with about ten nodes: at full shape the emulated network takes the cores that the store needs.
Do they hold with 40 origins that each send to 40 stewards and 32 servers, on hosts that steal time? And what limits the store there now?

The collapse came from many senders meeting at one receiver, so fewer machines would not answer that. The run has half the keys of the earlier one, to hold the machines for less time.

## The answer

**The collapse is gone, but the store is not calm there yet.** No healthy node was evicted, no write ended as `UNKNOWN` and no answer was wrong.
But 7% of the updates were refused at a light load, where 0.5.0 had refused none, and the judge still moved shards and set servers aside with no fault.

This is one run of commit `0b7ff8a3`, with neither 0.5.0 nor Valkey beside it. **The hosts were far noisier than for [0.5.0's run](time-on-real-networks.md):** at 2M a bare ping took 7.1 ms and 68 at p99, against 2.3 and 14. So the two runs' latencies cannot be compared.

## Set-up

40 bidders and 32 memory servers had 4 cores each, and three coordinators had 2. Traffic went through tunnels on those cores. The links' rate was not measured.

```sh
hotshard memory-server --memory 7100MiB --delay-us 10
hotshard coordinator --nodes 40 --shards 65536 --segment-size 16MiB --expected-keys 120000000 ...
hotshard bench generator auction --keys 120M --rates 2M,8M,14M,25M,8M --duration 20 \
    --wake-cleaner --kill-at 8 --kill-for 20 --index I --count 40 ...
```

## Where the time goes

The load of 120M keys took 130 s, which is 0.92M a second. Half of the bidders were done at 107 s and 90% at 122 s, so the tail was 8 s.
A put sends about 1,050 bytes, so links of 300 MB/s into 32 servers would allow 13 s. The loaders were unchanged, with 8,192 puts under way each, which had stopped 0.5.0's first load at 0.15M a second.
Nothing was full: a bidder took in 15 MB/s and a server 33, and a bidder's busiest thread used 0.41 of a core. So the load mostly waited, presumably for credit.

| Offered | Load | 2M | 8M | 14M | 25M | 8M, with a node and a server killed |
|---|---|---|---|---|---|---|
| Lookups completed | | 98.9% | 95.4% | 83% | 40% | 93.9% |
| Auctions' p50 in ms | | 46 | 63 | 151 | Failed | 90 |
| Updates' p50 in ms | | 71 | 113 | 156 | Failed | 126 |
| Updates refused | | 7% | 13% | 22% | 66% | 13% |
| A bare ping's p50, p99 | 5.4, 46 | 7.1, 68 | 6.8, 44 | 7.4, 48 | 9.4, 61 | 6.9, 56 |
| Shards moved | 1,927 | 8,806 | 4,543 | 0 | 0 | 1,498 |
| A bidder's cores: computing, in the kernel, idle, taken by the host | 0.4, 1.1, 1.8, 0.6 | 0.5, 1.2, 1.6, 0.5 | 0.7, 1.3, 1.4, 0.4 | 0.9, 1.4, 1.3, 0.3 | 0.9, 1.3, 1.1, 0.6 | 0.8, 1.3, 1.4, 0.4 |
| The share of a core for a bidder's busiest thread, and a server's | 0.41, 0.13 | 0.53, 0.19 | 0.60, 0.23 | 0.68, 0.26 | 0.71, 0.24 | 0.58, 0.20 |
| MiB/s into a bidder | 15 | 33 | 92 | 131 | 115 | 81 |

Over 1% of both kinds of request failed in every run, so each p99 counts as failed. Repair went at 340 MB/s, which is 12 minutes for a server of the full size, against 229 MB/s before.
A coordinator's busiest thread used at most a third of a core, against two thirds before.

## What stands in the way

The causes are guesses from these figures, and none was traced.

1. **Updates are refused at every origin alike.** At 2M each bidder lost at least 5%, and at 8M at least 9%, though 29 and 15 of the 40 failed no auction. So some stewards' keys fail for everyone.
   Credit follows delay, so jitter and stolen time probably cut it below what such a steward could take. Crowded hosts on one machine show [the same](../design/overload/credit.md). This is the first thing to fix.
2. **Failed auctions belong to a few bidders.** At 8M one had 38% of them, and its host took 1.8 of its 4 cores. But the second worst lost only 0.1 of a core.
3. **The judge still acts on noise.** It emptied nodes that took 15 to 24 ms beside peers at 7, and each such step moves 1,927 shards. 36,440 shards moved in 14 minutes, the pauses between runs included, where a tenth of the 65,536 is the aim.
   It set a server aside three times, for 21 to 72 s, and up to 3,658 tables went stale.
4. **Twice the capacity gives less than the capacity:** 9.9M of 25M, against 11.6M of 14M.
5. **The benchmark no longer sees that cleaning has begun in a large pool.** It waits until under 4% is free, and the cleaner now keeps more. So it overwrote keys for eight minutes, until its own limit.
