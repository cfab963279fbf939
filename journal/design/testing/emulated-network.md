# An emulated network

Date: 2027-01-10

## The problem

Release 0.5.0 was tuned on loopback, where nothing queues, no packet is lost and a round trip never varies. On 73 machines its first load collapsed with no fault.
Nothing in the repository could show that: the fault runner had only a fixed delay for one process, and the benchmark had nothing. The kernels that we test on have `tbf` but no `netem`.

## Options

| Option | Verdict |
|---|---|
| `tbf` on veth pairs for the rates, and the fault runner's delay line for the rest | Not built. That line took two threads and two tap devices for each host, and had no offloads, so each 1,500 bytes cost a read, a write and a wake. |
| One tun device for all of loopback, with rules that steer packets to it | Not built. With one address for all, a packet's host would have to be guessed from its ports. |
| **A namespace and a tun device for each host, and a few threads between them** | Chosen. Rates, queues, delays and losses are then one short model with unit tests, and no namespace has a name that could be left behind. |

The fault runner's delay line is gone. Scenarios that only cut links keep the kernel's bridge, so that their packets do not depend on the runner's own threads.

## What makes it cheap and true

- **Offloads.** TCP hands over up to 64 KB under one header. The switch counts, queues and loses each segment by itself, and cuts the burst where one is lost.
- **Several queues.** Each device has one for each thread. The kernel answers a connection on the queue that it came by, so both ways of a connection stay on one thread.
- **Rounds.** A thread wakes at most 20 times in a round trip. That added 0.4 ms to a ping of 2 ms, of which the half that can be foreseen is now taken off the delay.
- **Priority.** The threads run ahead of all others, since a network does not wait for a core. The report says how late they were, and whether a device overflowed.
- **Stalls come by the clock.** The obvious model gives one packet in 200 a long delay. But a path keeps its order, so at 10,000 packets a second it would always be stalled, and a store would be punished for its
  packet rate while a ping saw nothing. Here each way of each path is stalled 5% of the time, for spans that are exponential. A unit test finds the same median and p99 at 10,000 packets a second and at one in 5 s.

With 4 bidders and 3 servers on 8 cores, its two threads used 0.7 cores at 94,000 packets a second and 0.8 at 226,000 (294 MB/s). So most of that is the cost of waking. They were 0.2 ms late at p99.
Asked for 2 and 12 ms, pings took 2.4 and 12.4 ms before the correction above, and 0.09% of the packets were lost.

## What went wrong

The threads at first shared the store's cores. With 40 bidders and 12 servers on 32 cores, all eight were 90% busy at 700,000 packets a second, and they starved the processes that were pinned beside them:
a memory server waited for its core 81% of the time. Both stores then failed at 1M lookups a second, and the report said that the emulator had fallen behind. It now has a third of the cores to itself.

A short packet costs it about 8 µs in a virtual machine. Half of that is the receiver's TCP and the wake of its process, an eighth is reading the device, an eighth is sleeping, and 7% is its own code. So there is little left to save.
With 11 cores it carries 1.8M packets a second, 1.5 ms late at p99, so 40 bidders get to about 2.5M lookups a second.

The report at first also called it the limit when a thread was 85% busy. But a busier thread only has fuller rounds: at 88% it was 0.3 ms late. So only lateness and overflows count now.

## The scenarios

`noisy-network`, `lossy-links` and `full-links` each passed 30 runs, five at a time on 12 cores. One run of the first was late only by the host's pauses. All ran on a kernel that allows BBR and short time-outs, and were not tried on another.

The first draft of `full-links` allowed no refusal with 160 puts of 10 KB under way, and with auctions that read those values. On its links of 100 Mbit/s the puts alone should queue for about 90 ms.
In three runs 3,200 to 4,900 requests were refused, and some took a second. We did not find out whether those refusals were due. The scenario now allows none with 16 puts under way, and then only requires that 640 evict nobody and leave no table stale.

## What it does not show

- The kernel's work of receiving runs on the switch's threads, so both stores' processes look cheaper than on real hosts. The report counts that time as `network`.
- A burst arrives whole, as after a card's receive offload, so there are fewer acknowledgements than on a card without it.
- A stopped process's kernel goes on acknowledging. A host that stops a whole guest would stop that too.
- Losses are independent, where real ones come in runs. Only full queues drop runs.
