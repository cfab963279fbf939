# The simulator gets a network of packets

Date: 2027-01-10

**The problem.** On 73 machines a load collapsed with no fault, and healthy nodes were evicted. Ports of 100 Mbit/s did the same on one machine. The simulator had passed
hundreds of thousands of seeds, since its links had only a delay: nothing was ever dropped, and only the memory servers had a rate.

| Option | Verdict |
|---|---|
| A rate for each host, and a draw that delays a frame by 200 ms, 600 ms and so on | On paper only. The chance of a loss would be our guess, and a sender that backs off would not get fewer. That feedback is what we wanted to test. |
| A real TCP stack, such as smoltcp | On paper only. We would be testing against its recovery from loss, and not Linux's. |
| Segments, with the few rules of Linux that decide how long a loss takes | Built, in 300 lines. |

**What it has.** Each host's port has a rate in and out, and drops what would wait too long. A connection has slow start, Reno's window, RACK's detection of loss, a tail loss probe, and time-outs of 200 ms that double.
Acknowledgements pass the same ports. A path's delay is log-normal, and is drawn anew every 10 ms. A draw for each packet would give every burst the longest delay, since packets stay in order.
Processes pause for 5 to 30 ms.

**What it lacks.** Every segment is acknowledged at once, so small packets take somewhat too much of a narrow port. A receiver's window is never full. Raft, gossip and probes are still only modelled, with the same jitter and loss.
It has Reno and no BBR, and by default the time-outs of a kernel before Linux 6.15. The figures below are from before thin streams got time-outs that do not double.

**Scale.** A put of 375 bytes costs the simulator as much as one of 4 KB. So the plans with full links have values of 4 KB and ports of 8 to 32 Mbit/s, and a seed takes about a second.
Heartbeats and renewals are not scaled down with them, so these plans are harder than real links of the same fullness.

## What 0.5.0 does on it

These are seeds 0 to 15, of 4 s each, with no fault.

| Links | Seeds that fail | Completed a second | Refused | `UNKNOWN` | Evictions | Stale tables | Moves | Of a shard that had moved |
|---|---|---|---|---|---|---|---|---|
| Cloud | 0 | 714 auctions, p50 11 ms, p99 50 | 0 with the default deadline | 0 | 0 | 0 | 0 | 0 |
| Full | 14 | 1,189 puts | 117,300 | 15,912 | 43 | 48 | 241 | 21 |
| One narrow | 16 | 601 puts | 161,228 | 20,956 | 49 | 56 | 273 | 18 |

The evictions give the same reasons as the real ones did: "stopped renewing", "cut from node" and "cut from memory server".

Plans with no network draw no more dice than before. The tallies of seeds 0 to 67 were the same to the last event.
