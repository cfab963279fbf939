# A period that follows load, and quicker updates

> Partly replaced by [a-lower-ceiling](a-lower-ceiling.md).

Date: 2027-01-10

## The problem

- The period grew whenever a round or its answers were late. On a network with round trips of 2 ms and a long tail, or on a host that wakes threads late, that is always so.
- Where it stayed short, a round often began just before the last one's answers came. A third of the batches or more then took another whole period.
- An update took 19 ms with 40 bidders, mostly in three waits for a frame: to its steward, for a cycle, and for its reply.

## The method

Rules were switched inside one running cluster, two runs of 2 s for each, on a 32-vCPU AMD EPYC. There were three sittings, each on another host, so only rows of one table can be compared.
Commits c44fe174, 6eb5b884 and 036d8861 have the switches and scripts. Times are in ms, and pairs are the p50 and p99. No answer was wrong. The *slice* is 26 bidders on 2 memory servers.

## What fixed periods showed

| Slice at 3M, first sitting | Auctions | Batches with over two rounds | Servers busy |
|---|---|---|---|
| The old rule, which chose 0.63 | 2.11/3.38, 1.50/2.54 | 41% | 95% |
| 0.5 | 1.85/3.15, 1.66/2.83 | 69% | 95% |
| 0.65 | 1.49/2.65, 1.50/2.69 | 11% | 89% |
| 0.8 | 1.62/2.56, 1.61/2.48 | 3% | 80% |
| 0.5, and a round waits for the last one's answers | 1.66/2.48, 1.64/2.65 | 2% | 91% |
| 0.65, with proofs on rounds, posts at once and 32 writes a turn | 1.42/2.24, 1.42/2.35 | 4% | 87% |

So the best period leaves the servers about 15% idle, and waiting for answers mends one that is too short. Half of that sitting's groups were lost to a time limit that we had set too low.

## How to know the load

| Option | Verdict |
|---|---|
| Round trips beyond the least | They include jitter, and the node's own rests. |
| The one-way delay, by the server's clock | It leaves the node's rests out, but not the jitter. Not built. |
| An estimate from keys and members | It needs the costs of a frame and a verb, which differ twofold between machines. Not built. |
| **Each server says how busy it is** | Chosen. It is one word, and one read every 4 ms on a frame that leaves anyway. |

**The first version failed with 40 bidders on 32 cores.** It counted a server's work, and its waits for a core once. All cores filled while the servers still seemed to have time.
At 6M the period stayed at 1.6 and the p99 was 221 and 266, against 71 and 98 before, on a host that withheld much time. Waits now count threefold, and a node heeds its own load too.
The kernel's count of waits for a core leaves out a host that is only slow to wake an idle core.

## Each rule by itself

These are from the third sitting, which was calm. Each row changes one thing from the first.

| 40 + 12 at 6M | Auctions | Updates' p50 | Cores | Period | Over two rounds | Waited for a watermark |
|---|---|---|---|---|---|---|
| All rules, with ten frames a period for writes | 6.37/14.4, 6.17/12.8 | 20.0, 19.5 | 26.0 | 2.38 | 6% | 5.9% |
| Without the node's own load | 5.82/23.9, 5.34/22.1 | 17.5, 16.1 | 28.2 | 1.64 | 25% | 13.7% |
| Waits for a core count twice | 5.98/14.3, 5.79/14.8 | 18.9, 18.7 | 26.5 | 2.06 | 9% | 7.7% |
| Five times | 6.46/14.0, 6.17/11.2 | 19.8, 18.9 | 24.7 | 2.65 | 4% | 3.4% |
| No round waits for answers | 6.14/12.3, 6.27/14.0 | 19.3, 19.8 | 25.8 | 2.28 | 12% | 5.6% |
| Posts wait for a round, and swaps get no extra looks | 6.05/11.6, 6.21/12.2 | 18.9, 19.7 | 25.6 | 2.23 | 15% | 14.3% |
| Replies wait for a frame | 5.86/10.6, 6.14/23.4 | 23.3, 24.4 | 25.4 | 2.35 | 6% | 4.3% |
| 16 frames a period to stewards | 6.27/14.3, 6.08/12.7 | 19.2, 18.4 | 25.8 | 2.32 | 7% | 6.8% |
| 6 to stewards, and 5 for cycles | 5.92/13.3, 5.41/10.8 | 21.1, 20.0 | 25.2 | 2.14 | 6% | 5.5% |
| Servers never rest | 6.50/14.1, 6.50/15.0 | 19.5, 19.6 | 25.6 | 3.03 | 2% | 2.0% |

Replying at once is the only rule here that clearly gains. Fewer third rounds did not shorten the p99 at this shape, where a frame mostly waits for a core.

| Slice at 3M, servers never resting | Auctions | Frames for a server in a period | Waited for a watermark |
|---|---|---|---|
| All rules | 1.67/2.75, 1.29/2.06 | 32 | 0.4% |
| Posts wait for a round | 1.58/2.73, 1.37/2.33 | 27 | 2.8% |
| No round waits for answers | 1.75/2.93, 1.64/2.62 | 33 | 0.3% |

In the second sitting, a proof that did not ride on a round made those 32 frames 38. Taking 32 writes a turn gained nothing clear, and raised the updates' p99 with 10 bidders from 6 to 9 and 16.

**The servers keep their rests.** Without them the slice was a little quicker. But where servers share cores, each wake is a wait for a core, and the period doubled: the p50 at 2M went from 2.9 to 4.2.

## Before and after

"Before" is a5c71aba and "after" is 982210ee, in the third sitting.

| Run | Auctions before | After | Updates before | After |
|---|---|---|---|---|
| 40 + 12, 0.3M | 1.71/2.98, 1.63/2.75 | 1.61/2.78, 1.58/2.58 | 5.9/12.5, 5.8/12.0 | 4.1/7.6, 4.2/7.7 |
| 2M | 2.58/4.48, 2.67/4.67 | 2.80/5.38, 2.98/6.69 | 12.4/22.8, 13.3/23.3 | 8.0/14.7, 9.0/17.9 |
| 6M | 5.66/15.1, 4.35/9.86 | 6.37/14.4, 6.17/12.8 | 23.8/46.3, 20.9/38.4 | 20.0/36.6, 19.5/34.3 |
| 7.5M | 8.57/34.6, 7.42/28.5 | 8.57/77.3, 7.58/252 | 31.9/73.7, 28.3/72.2 | 23.7/88.1, 24.7/264 |
| Slice, 3M | 1.40/2.58, 1.64/3.15 | 1.64/2.65, 1.73/2.65 | 5.7/10.3, 6.6/12.2 | 5.4/8.6, 5.6/8.7 |
| 4.17M | 2.64/6.53, 1.41/3.95 | 2.50/10.4, 2.56/6.97 | 9.5/23.6, 5.4/14.8 | 7.5/22.7, 7.7/18.0 |
| 10 + 3, 1M | 0.94/1.40, 0.93/1.39 | 0.90/1.29, 0.90/1.33 | 3.6/5.7, 3.6/5.7 | 3.8/6.2, 3.8/6.3 |
| 5M | 0.92/1.66, 1.04/1.98 | 0.94/1.71, 1.05/1.96 | 3.1/6.0, 3.6/6.8 | 3.7/6.3, 4.1/6.9 |
| 6.25M | 1.06/3.49, 1.53/13.4 | 1.35/19.8, 1.14/18.8 | 3.9/8.9, 5.3/17.4 | 5.0/24.7, 4.5/31.0 |
| The same shape, `ycsb-b`, 1M | 0.47/0.88 | 0.59/1.04 | 2.2/4.4 | 3.3/6.1 |
| `ycsb-b`, 3M | 0.68/6.69 | 0.84/2.50 | 3.5/10.6 | 4.4/9.3 |
| `storm` through the Redis port, 2M | 1.58/2.78 | 1.41/2.21 | 10.4/17.0 | 9.1/14.2 |
| 10 + 6 on the cloud network, 0.5M | 10.2/50.2, 9.6/44.3 | 7.84/41.0, 7.90/41.7 | 28.3/71.2, 27.8/71.7 | 21.5/58.4, 21.6/60.7 |

On the cloud network the period was 0.49, and all processes with the emulator took 13.5 cores where they had taken 9.0. With 40 bidders at 0.3M they took 17.8 against 16.7.

**Near saturation it was worse than before,** so two more rules followed. At 7.5M, five frames a period for writes gave 6.24/114 and 6.37/27.1, and letting frames be twice as full gave 8.64/21.2 and 9.28/29.8.
In the slice at 4.17M, frames that were half as full again gave 2.25/3.52 and 2.02/4.83 with servers that never rest. So writes now get fewer frames from a period of 1 ms on, and frames may be twice as full at a load of 97%. **Those two rules have not been timed together, nor with their thresholds.**

A steward also asked all coordinators for a proof once the pool had taken 2 ms, which on the cloud network is most cycles. It now allows for the pool's distance.

## Where the time goes now

An auction's time is counted in periods: half of one until its round, one until its second reads leave, and a half or a whole until its node sees their answers.

| Run | Period | Auctions' p50 in periods | Updates' p50 in periods | The limit |
|---|---|---|---|---|
| 40 + 12, 6M | 2.38 | 2.6 | 8.3 | The machine: 26 of 32 cores are busy, and threads wait for the rest |
| Slice, 3M | 0.74 | 2.3 | 7.4 | A server's core: 32 frames in a period take half of it, at 12 µs each |
| 10 + 3, 5M | 0.34 | 2.9 | 11.5 | A bidder's one thread, which is about 90% busy |
| Cloud network | 0.49 | 16 | 44 | The slowest of six round trips, twice. By that count rounds and rests add 0.6. |

**The aim of halving an update's time at 6M was missed.** Its round, its proof, its append, its swaps and three rests take about five periods, which is 12 ms before any wait for a frame.
Shorter waits cost frames, which lengthen the period and take the gain back. Fewer stewards, or a thread for each that does not ride on rounds, are what is left to try.

We also profiled a bidder at 350,000 lookups a second, to cut its own cost. Waking and being woken took 27% of its time, and all copying in the program 9%. Nothing else had 5%.
Encoding verbs once could save under 2%, and reading the clock once a turn under 1%. No run here could show either, so neither was built.
