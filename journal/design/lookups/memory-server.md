# How the memory server spends its one core

> Partly replaced by [first-writes-refused](../../bugs/writes/first-writes-refused.md). A region that is taken as it is used declines huge pages.

Date: 2027-01-05

## The problem

At 25M lookups and 3M updates a second, each of 12 servers gets about 2M reads of 400 bytes, 0.5M
swaps (two tables) and 250 MB of appends a second, on one core.

All figures are from `examples/load.rs`, which sends that mix from ten connections to an 8 GiB
region. The machine was a 32-vCPU Intel Xeon VM (family 6, model 207) that was also compiling, and
nothing was pinned. Runs differ by up to 25%, so options were run in turns.

## Frames decide the rate

A frame costs about 13 µs, and a read with its share of swaps and appends about 0.19 µs. That gives
0.9M reads/s at 16 reads a frame, 2.5M at 64, 4.3M at 256 and 4.8M at 1,024. So the server meets the
need from about 50 reads a frame, and twice the need from about 250. It cannot make frames larger
itself: that is up to the nodes.

At 256 reads a frame, `perf` (with prefetching still in) put 50% of the thread's time in running
verbs, 25% in the kernel's copies to and from the socket, and 11% in the kernel's preparing fresh
pages for them. No other function reached 2%.

## Prefetching: removed, and put back

The first version (3d71251) prefetched each verb's bytes eight verbs ahead. Million reads/s at 256 reads
a frame, in two sittings of five turns:

| Option | First sitting | Second sitting, busier machine |
|---|---|---|
| No prefetch | 4.36, 3.97, 4.44, 4.41, 4.46 | 3.61, 3.43, 4.08, 3.99, 3.86 |
| Eight verbs ahead | 4.45, 4.30, 4.07, 4.66, 4.53 | 3.51, 3.39, 3.93, 3.91, 3.77 |
| 24 ahead | 4.31, 3.89, 4.33, 4.15, 4.41 | |
| First cache line only, 16 ahead | | 3.89, 3.60, 3.61, 3.80, 3.49 |
| Small pages, no prefetch | | 3.15, 3.26, 3.18, 3.33, 3.70 |
| Small pages, eight ahead | | 3.36, 2.78, 3.29, 2.94, 2.88 |

Two runs each of prefetching into L1 instead of L2 (4.26, 4.42), three verbs ahead (4.36, 4.40) and
also during validation (3.97, 4.09) were no better. The likely reason is that every address comes
from the frame, so the CPU already overlaps the misses. "Stop prefetching in the memory server"
(d910bea) removed it, and with it the crate's only unsafe code. Huge pages gave about 14% and stayed.

That conclusion came from the test's own load, in which every read is 400 bytes. Under `auction` at 12M lookups/s on a
Zen 5, 44% of a server's time was in `memmove`. Real lengths vary, so we think each copy's branches are mispredicted and
the processor never reaches the next verb's miss. With the prefetch back, eight verbs ahead (b1dbba9), `memmove` fell to
5% but the prefetching itself took 28%, probably in page walks. Time outside the kernel went from 49% to 41%, in one
profile each.

## Page faults

Pre-faulting 8 GiB took about 16 s when the VM had never touched that memory, and about 1 s when it
had. The first figure is 4 ms for each huge page. Without `--prefault`, the one thread takes that
stall in the middle of serving, each time an append enters a new page.

With tables of 300 MB, the first writes touch hundreds of pages at once, and a fault test had servers marked down and puts end as `UNKNOWN` with no fault.
We tried small pages for servers without `--prefault`, in four clusters at once (not committed).

| The VM's memory | Huge pages: times that a server was marked down, `UNKNOWN`, longest request | Small pages |
|---|---|---|
| Not touched lately | 16, 64, 1.83 s; 16, 33, 1.84 s | 17, 0, 1.65 s; 16, 0, 1.57 s |
| Just used | 0, 0, 0.23 s; 0, 0, 0.24 s | 0, 0, 0.25 s; 0, 0, 0.29 s |

So the stall belongs to the VM's first touch, whatever the size of a page. Small pages only just kept requests under their limit, and give up the 14%. Huge pages stayed.

## Injected delay

A sleep cannot time 10 µs. Replies wait in a queue while the loop serves others, and it polls for
the last 80 µs before one is due. The delay starts after the verbs have run, so that their running
time is not hidden inside it. Median round trips: 7.3 µs with none, 17.4 µs with 10 µs, 107.6 µs
with 100 µs.

The price shows on a core shared with a busy loop, where the p99 at 100 µs was 5 ms, against 0.14 ms
at 10 µs. Give a server its own core when measuring with delay.

## Spinning or sleeping when idle

The memory server and the node's thread share this policy (`crates/link/src/spin.rs`). Median round
trip of one read, in one run each, with the server pinned:

| When idle | Own core, no delay | Own core, 10 µs | Core shared with a busy loop, 10 µs |
|---|---|---|---|
| Sleep at once | 44 µs | 50 µs | 44 µs |
| Spin for 150 µs with `sched_yield` | 13 µs | 24 µs | 3,100 µs |
| The same, but stop for a while after a slow yield | 15 µs | 53 µs | 46 µs |

Yielding was meant to be the polite choice on a shared core, and it was the worst by 70 times: the
yielding thread waits out its neighbour's whole time slice, while a sleeper is woken ahead of it. So
a yield that takes over 100 µs turns spinning off for 100 times as long, up to a second. The 53 µs
is probably that rule set off by a passing process, which costs no more than sleeping does.
