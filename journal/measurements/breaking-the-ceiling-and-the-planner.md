# Do the ceiling on the period and the planner's new samples break anything?

Date: 2027-01-09

A model that had written none of the code ran dev builds as real processes, and checked what clients got back.
On fd40d2eb it found no wrong answer and no loss. That commit has the ceiling (b38afb68) and ownership at any rate (55793865).

## New fault scenarios

Each ran on three builds: *old* (48db82b9), *new* (fd40d2eb), and a *trial* that added four changes which fd40d2eb lacks.
Those copy more twins at once, rest the planner after a failure, keep more room free and regrow a shedding window sooner.
The runs had three or four cores of a busy machine, and most were made once, so the times are rough. The scenario files were not kept.

No run had a wrong answer, DATALOSS, UNKNOWN, OOM or a recovery over 2 s.

| Risk | Scenario | Figure | Old | New | Trial |
|---|---|---|---|---|---|
| Shards bounce | Even reads for 45 s, with room to own a third of the shards: a trickle, bursts, and repeated pauses | Shards turned owned | 0 | 0 | 0 |
| The same | Hot keys shift, with 20 pauses of servers and nodes | Shards turned owned | 0 | 13 | 20 |
| A drain waits | Ten nodes leave, each just after a server's pause or a node's death | Recovery, ms | 940 | 547 | 935 |
| The planner stalls | 12 kills and 6 server pauses, with 1 MiB for each node | Recovery, ms | 1219 | 853 | 663 |
| Repair stalls | Servers are 20 to 80 ms away, and nodes fail in a repair and a drain | Recovery, ms | 1974 | 1869 | 1900 |
| Repair lacks room | A node and a server die together four times, with 120 MB of values on four servers of 192 MiB | TRYAGAIN | 0, 0, 0 | 446, 0, 145 | 203 |
| Repair floods links | Eight nodes drain one of four servers, each of which can send 30 Mbit/s | Longest hot write, ms | 506, 511, 562 | 580, 664, 465 | 873, 1000, 959 |

On thin links the trial nearly doubled the longest hot write, and the drain took about 20 s in every build. At 100 Mbit/s old and trial both took 270 ms.
The likely cause is that a copier paces its writes but not the reads of its eight twins. That change was not run by itself.

**In the small pool the new build did worse than the old, and the cause was not traced.** In the worst run the refusals came in the second of a kill, and most were of overwrites.
In the two pairs that ran in turn on the same three cores, auction p99 was 22 and 23 ms against 11 and 14, and recovery 1.1 and 1.2 s against 0.9 and 0.8.

## The promises

`final`, in `tools/known-issues/promise-check` of commit 4bec7832, ran once on fd40d2eb, on eight cores with `SEED=491004`.
All 21 parts passed, and so did all 21 promises.
Not checked: wrong or frozen clocks, slow disks, upgrades, dumps, malformed bytes, access control, 30 minutes of faults, the planner's choices, full scale.
