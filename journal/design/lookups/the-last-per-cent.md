# The last per cent of a lookup's cost

Date: 2027-01-09

## The problem

Full shape passed 5M and at times 6M, against an aim of 9M. [A lookup cost 3.7 µs](tuning-the-rounds.md), of which the reader and the nodes' kernel took half.
**Two things gained: a profile-guided build, 9% of the nodes' CPU time, and a wider checksum, 0.9%.** The aim is still missed.

## The method

Runs in turn cannot show a gain of 1%. So odd and even bidders of one cluster ran different code, and then changed sides. Both halves see the same host, so the ratio of their CPU times is steady to about 1% between whole runs, and to 0.2% when sides change four times a second.
Commit cce913c6 has each design behind a letter, and `trial/steps` has the runs. They were on a 32-vCPU AMD EPYC, unless a row names the Xeon, whose host withheld about half of its time.

On the Xeon, no line of our source took over 0.6% of a bidder's time, and no file over 2.3%. The reader with its copying took about a fifth, and so did the kernel.

## Cheaper turns

These had 40 bidders at 5M with 4M keys, while the host withheld 2 to 4% of the time.

| Change | Letter | Bidders' CPU time |
|---|---|---|
| **A [profile-guided build](../operations/guided-build.md)**, with `llvm-profdata` from conda-forge's `llvm-tools` | | **-9.8%, -8.2%** |
| On top of that, cold blocks split off and blocks laid out by ext-TSP | | -0.4%, -1.9%. It needs two unstable flags of LLVM, and was not kept. |
| **XXH3 from `twox-hash`, which picks AVX2 when it runs.** The sums are the same. | `x` | **-0.9%**. Alone on the Xeon, a record took 48 ns in place of 66. |
| Load the node's own fields and its servers' at the start of a turn | `w` | +0.1% |
| Load all sessions there | `p` | 0.0% |
| Claim a frame's buffer before its reads are encoded | `o` | -0.1% |
| Do not claim the memory for an answer | `a` | +0.1% |
| Look ahead by 32 results, not 128 | `r` | -0.1% |
| Take results in by 8, not 32 | `s` | +0.1% |
| No copies of hot keys | `c` | -0.3%. The servers' extra work was not timed. |
| The code on huge pages, on the Xeon with 10 bidders | `shim.c` | +0.4%, -1.3% |
| Load the 190 KB of hot code after each sleep, likewise | `shim2.c` | -1.8%, -0.7% |

We had guessed that a turn's cold code and fields were worth a tenth. They are not, or hints do not win it back. Heaps and regions were on huge pages already.

## Replies without a copy

The kernel clears fresh pages for each reply and then copies it there. `trial/z.c` serves 20 connections with reads of 280 bytes, on the Xeon. Cells have the server's and the client's µs for a frame.

| Reads in a frame | `send` | `sendfile` | `vmsplice` | `writev` from the region |
|---|---|---|---|---|
| 20 | 8.2, 1.3 | 8.1, 1.5 | 8.1, 1.6 | 10.2, 1.3 |
| 72, as at full shape | 16.4, 2.4 | 14.5, 2.9 | 14.6, 2.9 | 24.8, 2.5 |
| 140 | 26.2, 3.8 | 22.0, 4.8 | 22.0, 4.8 | 43.4, 3.9 |

That is 1.4 µs for 36 lookups, or 1% of their cost. The server would also have to learn when a node has read a reply, or it would overwrite one. It was not built.

## Who runs where

The guided build ran at 7M with 20M keys, and the setting changed every second. Cells have the median p99 of a tenth of a second in ms, over 3 s for each cell.
A backlog from one setting spilled into the next, so only large differences count.

| Cores | As they are | Bidders' slices of 3 ms | Servers rest a quarter as long | Both |
|---|---|---|---|---|
| **6 for the servers, and pairs for the bidders, as kept** | **13.6** | 11.7 | 13.8 | 12.6 |
| 6 for the servers, 1 for the coordinators, and 5 for each 8 bidders | 11.8 | 12.1 | 13.2 | 11.9 |
| 8 for the servers | 10.6 | 11.8 | 12.3 | 15.3 |
| 12 for the servers | 55 | 19 | 20 | 21 |
| Servers on 12 cores that bidders also use, with a nice of -10 | 27 | 23 | 138 | 185 |
| The same with `SCHED_FIFO` | 110 | 65 | 479 | 528 |
| That on 6 cores | 59 | 34 | 44 | 16 |

We had hoped that servers which never wait for a core would shorten every round. The p99 became far worse, probably because a bidder that they interrupt waits on that core.

## What passes

Whole runs of 5 s with 20M keys, in turn, on a quiet host. Cells have the p99 in ms, and the limit is 10. The headline figure needs 40 s.

| Build | 6M | 7M | 8M | Bidders' cores at 6M |
|---|---|---|---|---|
| Plain | 7.9, 9.7, 8.3 | 10.7, 14.5, 9.3 | | 18.7, 19.2, 18.5 |
| Guided | 7.2, 7.2, 5.7 | 9.3, 11.0, 7.1 | | 17.8, 17.4, 16.6 |
| Guided, with the second row's cores and slices of 3 ms | | 9.7, 11.1 | 24.3, 13.2 | |

One more guided run at 7M, under `perf`, had 15.0. None of these had the wider checksum.
From 6M on, the servers keep 5.2 to 5.6 of their 6 cores busy, and a fifth of the machine is idle. So 9M needs fewer or cheaper frames at the servers and less waiting for a core, which a cheaper reader alone would not give.
