# The main job and its target

Date: 2027-01-05

## The problem

An ad exchange has 40 bidders and 12 memory servers with plenty of RAM and almost no CPU. Each 10 ms
auction fetches about 20 keys out of 4 billion. At peak that is 25M lookups and 3M updates a second,
and every 10 s a third of it moves onto a new set of 3,000 keys. A budget that is read stale or charged
twice is money, so a wrong answer is never traded for speed.

## What we measure

The highest rate of lookups at which every answer is right, the batch's p99 is under 2 ms (over the run
and over the 2 s after each shift) and the updates' p99 is under 10 ms.

| Option | Why not |
|---|---|
| Peak throughput, closed loop | It rewards deep queues, which an auction cannot use. Our first build saturated at 5M lookups/s on a machine where it passed under 3M. |
| p99 of single keys | A batch waits for its slowest key, and touches nearly every peer. |
| p99 over the whole run only | Shifts are a fifth of the run; a bad first 200 ms after each would hide in it. |

The target is 625,000 lookups/s for each node on two cores and 2.1M for each one-core memory server.
One 32-core machine holds a quarter of the cluster, so the everyday target is 6.25M on 10 + 3.
The peer is Valkey Cluster with one replica and `WAIT 1`, and the aim is three times its rate.
