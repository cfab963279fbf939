# The memory server under real traffic: little is left to cut

Date: 2027-01-08

## The problem

With 40 bidders on one machine, the 12 servers filled their six hyperthreads at 7M lookups a second, which is 0.85 µs for each lookup. A server's share of 25M allows 0.48 µs.
[Earlier trials](cheaper-frames.md) had used made-up frames. These used `auction`, and **none made a frame or a verb cheaper by more than the noise.**

## The method

Commit d9cc258f has each design behind a letter and a number, and `trial/go` has the runs. A server in a real cluster drew a new design every 20 ms, and logged each slice's CPU time.
Figures are medians of 70 to 220 slices, in ns for each read, with its share of frames, swaps and appends. A lookup makes about two reads.

The main host was a Zen 3 virtual machine with 32 CPUs. They waited 276 s for the host during the run with 12 servers, 254 s during that with 2, and 5 s during that with 3.
So the first two give no useful latencies, and their costs are probably high. Slices still compare designs there, but each shape was run only once.

## Where the time goes

| Bidders and servers, rate | Reads in a frame | KB in, out | µs a frame | Of that: receive, run, send | ns a read |
|---|---|---|---|---|---|
| 40 and 12, 6M | 72 | 5.9, 20 | 32.0 | 4.7, 11.3, 17.6 | 446 |
| 40 and 2, 3M | 80 | 5.5, 23 | 25.8 | 4.2, 9.0, 11.3 | 316 |
| 10 and 3, 5M | 67 | 8.5, 18 | 19.6 | 2.9, 5.5, 9.2 | 293 |
| 10 and 3, 1M | 18 | 1.8, 4.7 | 18.3 | 2.3, 2.0, 9.5 | 980 |

The parts are by the wall clock, so they can exceed the CPU time where two servers share a CPU.
With two saturated servers, `perf` gave 40% to the verbs, 18% to the kernel's two copies and 39% to the rest of the kernel. On loopback, a send also runs the receiver's TCP, which was 15%.
`epoll_wait` took 1%, entering system calls 0.5% and clocks under 1%. So io_uring was not tried again.

| One | Floor on that host | Measured |
|---|---|---|
| Read of a bucket or record | 54 to 62 ns in `trial/m.c`, however it prefetches. Of that, reaching the first byte takes 18. | 64 ns a verb on the quiet host, and 99 to 139 on the disturbed one |
| Frame's receive and send | Not measured apart | About 12 µs, whether it carries 6 KB or 27 |

So a lookup costs about 160 ns of verbs, and its share of 12 µs or more. By that arithmetic, 0.4 µs needs at least 50 lookups in each frame, where these runs had 33 to 40.

Nodes ask for little that they do not need. In a sample of 12,000 frames, records were 54% of the bytes read, buckets 39%, reads of 4 KB or more 5% and cells 2%. Floors, clocks and watermarks were 0.2%.
But 13 to 24% of frames have at most three verbs. With four servers, a third of those were proofs, a fifth posts of watermarks and a fifth appends.

## What was tried

Each cell has the whole cost of a read, and the part that is spent in running verbs.

| Design | Letters | 40 and 12 | 40 and 2 |
|---|---|---|---|
| **As it was, and is: first bytes during the check, the rest 8 verbs ahead** | | **446, 161** | **316, 111** |
| 24 verbs ahead | `h24` | 454, 167 | 319, 117 |
| 64 verbs ahead | `h64` | 464, 194 | 327, 129 |
| A list of cache lines, 64 ahead | `x1` | 486, 233 | 337, 147 |
| The same into L2 | `x2` | 479, 235 | 333, 149 |
| The same past the outer caches | `x4` | 479, 235 | 335, 150 |
| All lines before any copy | `x1,a9999` | 522, 311 | 355, 186 |
| 160 lines ahead | `x1,a160` | 505, 253 | 337, 156 |
| That, with no first bytes | and `f0` | 451, 164 | 322, 122 |
| That, with long verbs whole | and `w99999` | 493, 263 | 342, 159 |
| That, with streaming stores for appends | and `t512` | 497, 248 | 335, 155 |
| Run all waiting frames, and then send | `b99` | 464, 168 | 322, 118 |
| Poll no socket during the injected delay | `d1` | 457, 166 | 319, 112 |
| That, and rest after every turn | `d2` | 461, 158 | 322, 114 |
| Peek at a request, and drop it after the reply | `p1` | 459, 163 | 318, 108 |

Single runs judged by their p99 had favoured 24 verbs ahead. The slices do not bear that out.
Peeking was meant to spare the bare acknowledgement that a read can cause. It took 10 to 18 ns off the receive, and added as much after the send.

A busy Xeon tried the rest, and there verbs took 90 ns as they are. The list of lines into L2 took 89, and 5 to 8% less than the present design in two other runs, which does not make up for Zen 3.
A tight burst of first bytes after the check (`x5`, `x6`) took 97 to 98. We had expected it to win, but decoding seems to hide behind the page walks for free.
On top of that, claiming the reply's lines (`c1`) took 100, an inline copy (`m1`) 104, and one prefetch for each line copied (`m2`) 109.

Unix sockets were not tried, since they would help only where nodes and servers share a machine. Nor was `vmsplice`, since the server cannot tell when the receiver has done with its pages.

## Resting with few connections

A rest of 100 µs between looks (`r100`) took a read from 980 to 896 ns at 1M with 10 bidders, and from 293 to 284 at 5M.
Together with `d2`, in whole runs at 1M, it took a server from 71 and 61% of a core to 61 and 55%, and the p99 from 1.4 to 1.6 ms both times. A server has its core to itself, so it was not kept.

## Reno came too late

The profile showed `tcp_pace_kick`, though [every link asks for Reno](framing.md). It asked after the connection was made. By then BBR, the host's default, had turned the kernel's pacing on, and a change of algorithm does not turn it off.
Listeners and dialling sockets now ask first (d1fd8826), and so do the Redis port and the benchmark's clients of it and of Valkey.

Pacing timers were 0.3 and 0.4% of a server's time in two profiles, and are absent from two with the change. **No gain in latency was shown.**
A lone exchange of 80 KB took 67 to 79 µs either way. With 10 bidders at 5M, one run with paced servers had a p50 and p99 of 1.38 and 2.6 ms, and one without had 1.10 and 2.2. Single runs there differ by as much.
