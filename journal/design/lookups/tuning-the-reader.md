# Tuning the reader with 40 bidders

Date: 2027-01-08

The [reader](reader.md) was right before it was fast. With 40 bidders on 32 cores, its first version missed a p99 of 10 ms at 1M lookups a second, and collapsed from 5M.
After these trials one run passed 3M, but [three later ones](../../measurements/figures-with-the-reader.md) failed it and passed 2M. The trials are runs of 3 s, mostly single ones, with equal memory on every node, so they show directions and no more. Latencies are the p50 and p99 in ms.

| Version, with 10M keys | At 1M | At 3M |
|---|---|---|
| Before the reader | 22, 52 | |
| The first reader | 6.4, 21 | |
| Also an engine that naps between rounds, writes in batches and the new cleaner | 3.6, 7.2 | 6.7, 12.6 |

The changes of the last row were not timed apart in this set-up. Nor were prefetching, or posting watermarks on 2 servers in place of 12.

## Where the time goes

A wake-up costs about 20 µs on the benchmark's host. A frame to the pool costs about 19 µs at the server and 35 µs at the node. So the count of frames sets the rate, more than the count of keys.
About 83% of batches take two rounds, and the rest three.

## What was tried

| Change | What we saw | Kept |
|---|---|---|
| Rounds slow down when one in four is strained, not one in ten | Before, the period reached 3 to 4 ms, which two rounds cannot afford. | Yes |
| A round takes at most 2,048 keys, and silence counts from when the node last looked | Long turns had made healthy servers look silent. Three nodes that were offered 2 to 2.5M completed 0.4 to 0.8M. They now complete 2.0M of 3M. | Yes |
| A server with many connections rests three times as long | At 3M, 25.3 and 25.7 cores became 24.3 and 24.5, and p99s of 12.9 and 10.8 became 11.8 and 9.3. At 4M, 102 and 25.7 became 24.2 and 16.8. | Yes |
| The servers get 6 of the cores to themselves | 4.0, 9.5 at 3M, and 4.4, 11.1 at 4M. This changes the benchmark, not the store. | Yes |
| 6 servers in place of 12 | 4.0, 9.8 at 4M | No: it is not the target's shape. |
| A pool so roomy that nothing is cleaned | 4.5, 9.0 at 5M | No: it only shows what cleaning costs. |
| A least pace of cleaning that stewards share (e0631718) | Nothing: the host withheld 150 to 775 s of CPU from the runs. | No, but worth another trial. |

With 10 bidders, 3 servers and 10M keys, the latencies were 1.2, 1.9 at 1M; 1.6, 2.5 at 3M; 1.9, 3.3 at 4M; and 2.3, 7.0 at 5M. The limit there is 2 ms.

## What is left

- Bursts of cleaning make the tail. There are 0.8 to 1.25 relocations for each put, and with 10M keys the pool turns tight at 6M.
- A starved cluster still collapses. On three cores, 1M offered gave 60,000 completed.
- The model of the design serves 4M with a p99 of 7.7 ms on 17 cores, on another host. The store takes 24 cores for 3M.
