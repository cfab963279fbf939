# Timed scenarios on cores that wake late

Date: 2027-01-09

All figures are from a 32-vCPU EPYC VM on a busy host, with clusters of the dev profile on eight of its cores.

## The problem

CI failed on 48db82b9. Every history that its log shows was correct, but `sharer`, `silent-owner` and `repair` were late even [without the host's pauses](limits-on-time-in-ci.md), and `tight-memory` never traded a shard.
We had seen such runs before, and had put them down to the host alone. That was half wrong. The host was busy, but the store made it worse.

## Where the host's time went

While four scenarios ran, the guest used 8.3 cores and the kernel counted 9.8 more as stolen. Plain busy loops on 8, 16 and 32 cores lost only 1.6%, 2.1% and 3.2%.
So the host seldom took a running core away. It was slow to give back one that had slept, and a cluster's threads sleep thousands of times a second.

## Options

| Option | Verdict |
|---|---|
| Ignore the limits in CI, widen them, or void a run with much steal | Not built. Each is a weaker test, and would have hidden the faults below. |
| One scenario at a time | No cure. Alone on the machine, `sharer` was still late and `tight-memory` still failed. |
| A thread of idle priority on each core, which yields in a loop | Not kept. In turn with the next, it left 2 to 20 times as much steal. We did not find out why. |
| The same, with no yield | Not kept. A loop of the store that yields to it [waits, and stops spinning](../../measurements/checking-the-waking-runner.md). |
| The same, with a nap of 4 µs in every 60, so that the core pulls waiting threads | Not kept. The p99 of `repair` was no better in four runs. |
| **The same, with a yield every 40 µs** | Chosen. In four turns the host withheld 0.3 to 2.6 s from a run, against 1.0 to 4.6 with no yield and 7.2 to 8.9 with sleeping cores. |

8ce0d327 and e7d8a9cb have the threads that lost. These are six turns of `repair`, in seconds of steal. The host grew busier and then calmer.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Cores sleep | 53 | 35 | 125 | 130 | 83 | 75 |
| They yield in a loop | 5.8 | 26 | 93 | 65 | 24 | 23 |
| They never yield | 3.1 | 1.3 | 45 | 31 | 10 | 7.3 |

With fewer pauses, less is excused. The price is that a timed run keeps its cores fully busy, and no longer shows what late waking does to the store. Runs with `--ignore-timing` still let the cores sleep.
A core that spins also does not pull a waiting thread from its neighbour, as an idle one would. One trace had two nodes sharing a core for 10 ms while others spun. That counts against the store.

## Pauses that the watch missed

The kernel counts a thread's time in the run queue through a pause of its core. So a pause that began while the watch was queued passed for the store's own load. On waking cores the watch saw about four fifths of the kernel's steal.
We first tried a second, real-time thread on `sharer`, where it changed no verdict in eight runs, and dropped it.

But `silent-owner` was still late in three runs of six, and four late batches can be 1% of a window. In ten calmer runs there was one such burst with no pause beside it, and the real-time thread had seen a pause there.
That thread was itself queued for over 10 ms up to nine times in a run. Since the kernel's work for the store could do that too, those waits count only as far as the kernel reports more steal than was seen.

## The time short of a replica

`short_ms` was the number of polls that saw a missing replica, times 250 ms. That left out the time that `status` took, and it was the only duration in `repair` that ran on through the host's pauses.
After one pause of 100 ms it was not judged at all. It is now measured by the clock, and judged like the others. No limit changed.
That is stricter on a calm host, and [weaker on a busy one](../../measurements/checking-the-waking-runner.md), where a pause of any core now comes off it.

## What was the store's fault

With the cores awake, the slowest writes of `sharer` took 17 to 30 ms, and most overlapped no pause of a millisecond on any core. The median write took 6 to 45 ms.
Late wakings had stretched the nodes' rounds, which now have [a ceiling](../lookups/a-ceiling-on-the-period.md).
`tight-memory` had found a fault in how shards' heat was measured, which 55793865 fixed.

`repair` still has almost no slack. While segments are copied, the median auction takes 4.4 ms in place of 2.2, with no pause at all. Its worse p99 without the pauses was mostly 8.5 to 10.0 ms on eight cores, and over 10 in six runs of six on six.
A build of the `sim` profile had 7.8 to 9.9.
It was late in 3 of 12 runs when all four blocks of cores ran it, and in none of 28 with one or two. So CI runs the scenarios with such limits alone.

## A known issue's set-up

`ids_refused_after_move` must load 21.6 million ids in 130 s, and once had only 20.7. Side by side, 48db82b9 and the new code both loaded 23.5 million in that time on sleeping cores.
With loops of idle priority they loaded all 24 million in 76 and 78 s. CI now runs those cases with such loops, and the case is unchanged.
