# A busy port runs its node

Date: 2027-01-10

## The problem

At quarter scale the port [passed no rate](../../measurements/what-requests-cost.md) from 3M up, where a pipeline passes 3M with ease. Its profile is flat.
But each client's bytes woke the port's thread, and each job crossed to the node's thread and back. A pipeline [does neither](../lookups/one-thread.md).

## The design

With many jobs under way, the port waits as a pipeline's caller does (`crates/redis/src/backend.rs`). It rests until the node's next turn, reads its sockets without waiting, and runs that turn.
The library's usual rule gives the node back to its own thread when one core is too little, or when long commands keep the port away.

A sleep on both the clients' and the node's sockets would need one poller inside the other, and each client would still wake the thread. We did not build that.

## Results

Commit ff730615 ran in turn with 44564b60 on 32 AMD EPYC vCPUs, which waited at most 4.2 s for the host in a group of runs. Runs took 2 s, and that commit's `trials.sh` has their flags.
It also has [changes that gained nothing](../../measurements/what-requests-cost.md#changes-that-did-not-show) through a pipeline. Times are in ms.

| Case | Build | Auctions' p50 | Their p99 | Updates' p99 | Nodes' cores |
|---|---|---|---|---|---|
| Quarter scale, 3M | Before | 1.76, 1.56, 1.57 | 4.1, 2.8, 3.0 | 18, 13, 14 | 10.0, 9.7, 9.8 |
| | After | 1.38, 1.40, 1.39 | 2.2, 2.2, 2.3 | 12, 12, 12 | 8.2, 8.3, 8.3 |
| 4M, with 0.9 to 1.3 relocations for an update | Before | 3.8, 3.3, 3.6 | 78, 20, 27 | 91, 62, 55 | 11.8, 11.6, 11.6 |
| | After | 2.5, 2.6, 2.4 | 10, 9.3, 24 | 47, 47, 62 | 11.1, 11.0, 11.0 |
| Full shape, 5M | Before | 2.7, 3.1 | 4.9, 45 | 21, 108 | 13.6, 14.3 |
| | After | 2.6, 2.8 | 4.6, 41 | 25, 99 | 12.4, 13.2 |

The second runs at full shape met the first cleaning. At 6M there, with 1.1 to 1.4 relocations for an update, the builds completed 89 and 84% before, and 87 and 78% after. **No further rate passes.**

That trial took the port for busy from five jobs on. These are thousands of commands a second from `valkey-benchmark`, against `hotshard up`:

| Clients | `SET` before | After | `GET` before | After |
|---|---|---|---|---|
| 8 | 17.7, 17.4 | 14.7, 14.8 | 21.2, 21.1 | 19.6, 19.0 |
| 50 | 62, 65 | 60, 61 | 65, 59 | 64, 73 |
| 50, with pipelines of 16 | 382, 347 | 345, 333 | 520, 503 | 526, 566 |

A few clients that wait for each reply lose by being left unread for up to 100 µs. So the port is busy only above 32 jobs. That bound was not timed again. The runs of `auction` have hundreds of writes under way.
