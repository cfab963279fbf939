# What each core does

> Partly replaced by [one-thread](one-thread.md). The library now chooses which thread runs the node.

Date: 2027-01-05

## The problem

A node had one protocol thread, and its second core ran only the caller. At 6.25M lookups/s on a Zen 5
machine the callers' threads worked 20% of the time, so 8 of the 23 cores did nothing but spin. The
protocol thread saturated near 1.1M lookups/s, and about half of it was the kernel: a frame cost 6.2 µs
to send and receive, nearly all of it cache misses on sockets that two cores share.

So there were two things to get: use every core, and have few links on each. They pull against each other,
since links grow with the square of the threads that have them.

## Options

| Shape | Threads with links, on 26 cores | Frames in a lap of all of them, with 5 servers |
|---|---|---|
| Two-core nodes: callers hand off to the node's thread | 13 | 286 |
| One-core nodes: the caller drives the node (ebc68c1) | 26 | 910 |
| Split: driven nodes with no shards, and nodes that only steward (3139670) | 15 + 11 | 590 |

First runs of `auction`, 8M keys, 2 or 3 s, little or no cleaning, one each. The host was shared, and its speed
changed by up to a half from minute to minute (below), so only large differences mean anything. p50 / p99 in ms:

| Shape | 14M | 18M | 20M | 22M |
|---|---|---|---|---|
| 13 two-core | 0.57 / 7.2 | completes 81% | | |
| 26 one-core | 0.75 / 3.2 | 0.91 / 2.2, and 158 / over in a second run | 207 / 504 | |
| 14 + 12 split | | 1.1 / 79 | | 1.2 / 237 |
| 16 + 10 split | | | 0.70 / 2.4 | |

[Performance](../../measurements/figures-one-machine.md) has the runs that count.

## The choice

All three stay, because they are settings of one node and suit different hosts. `Pipeline::drive` lets a
caller run the engine, and `no_shards` keeps shards off a node. Neither touches the protocol: a split
bidder is two ordinary members, so no new way to fail had to be checked. The default is still one node with
its own thread, which asks nothing of the caller.

We did not split origin and steward over two threads of one member. They share the map, the lease, the
sessions and the barrier, and each would have needed a rule for the other thread's stale view.

## What went wrong

- **The first split runs were terrible**, with 12% of lookups local and 1.26 verbs each. The benchmark had given
  the stewards a 26th of the memory each, so most shards were pooled. They now get half of it together.
- **We took the host's noise for a regression twice.** A loop of additions ran at half speed on 2 to 7 of 31 cores,
  which is what a shared hyperthread does, and on at most 2 of 23. The same binary passed 8M with a p99 of
  0.89 ms, and 45 minutes later completed only 93% of 8M. Since every generator is offered the same rate, the
  slowest core decides a run. One driven node that falls behind spoils the p99 and leaves the p50 alone.
- **A driven node never slept.** Two of them on one core had a p50 of 3.8 ms at almost no load, against 0.24 ms on a core each, and the profile was all clock reads and empty polls. The engine decided to sleep at the
  end of one step and slept in the next. But the manual's loop calls `drive` twice a round, first with no wait, and that call used the decision up. With a core to itself this only wasted the core, so no figure had shown
  it. The engine now decides at the start of the step that sleeps. On 40 nodes, two to a core, the p50 at 250,000 lookups/s went from 4.2 to 1.1 ms.
- **A backlog makes a node slower.** Jobs that have waited are no longer in the processor's cache, and the heap
  grows at 440 µs of page faults for each MB. One overloaded run spent 22% of its time clearing pages. A short
  deadline bounds the queue, and the benchmark's default of 1.8 s does not.

## Not built: UDP

26 threads sending to each other in laps, with their caches swept between polls, in µs for each frame sent and
received (700 and 1,400 bytes):

| TCP with epoll | TCP, polling each socket | UDP, `sendmmsg` | UDP, connected sockets |
|---|---|---|---|
| 6.3, 6.2 | 6.0, 5.8 | 3.8, 3.8 | 3.6, 3.5 |

For one-core nodes that would be worth about 45%. The split shape gets as much with TCP, and UDP between its
nodes would add about 11% (arithmetic), for our own retransmission, fragmenting and authentication.
