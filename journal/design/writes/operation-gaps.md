# The widest gaps between operations

> Partly replaced by [put-believed-a-records-flags](../../bugs/writes/put-believed-a-records-flags.md). The short read for puts that it mentions is gone.

Date: 2027-01-05

The first table of operation times had several gaps, and the Redis port had reached 1.4 times Valkey where the aim is 2.
Two machines were used, each a 32-vCPU EPYC VM on a shared host: "fast" is the Zen 5 of the other figures, and "slow" carries about
half its rate. Old and new ran alternately, except where a figure is said to be one run.

## Gaps that the benchmark made

| Gap | Cause | With the same store and a mended benchmark (fast, one run) |
|---|---|---|
| 500 `get`s of 10 KB: 11 ms, against 0.7 for `get_many` | The first row took the page faults for the copies that it was granted, and those copies answered the second. | 1.1 and 0.9 ms |
| 500 × 1 MiB: `get_many` and the port took 5 times as long as `get` | First touches of memory, which led the profile | `get` 159, `get_many` 168, port 157 ms |
| `scan 100`: 70 µs, against 640 through the port | The library's row fetched one shard's page, and `SCAN` 100 keys. | 571 and 588 µs |

A batch did keep its values in one buffer, which was copied at each doubling. Values of 4 KiB or more are now kept apart, and `get`
returns them without a copy. The gain is small. For 500 × 1 MiB in ms (slow, heap not touched beforehand):

| | Old | New |
|---|---|---|
| `get` | 260, 256, 271 | 229, 234, 224 |
| `get_many` | 287, 270, 286 | 275, 241, 243 |
| `GET` | 294, 381, 369 | 270, 325, 344 |

## A p99 of 1.2 ms for 20 writes

We suspected invalidations that wait 1 ms for a frame to ride on, but keys with no copies did the same. A caller that loops over such
batches makes a node send 40,000 frames a second. It then held verbs back for 0.5 ms ([framing](../lookups/framing.md)), and a put has two in a row.
That is meant to leave the thread to lookups, so it now also takes 40,000 lookups a second. The p99 of 20 puts of 375 B, in µs:

| | Old | New |
|---|---|---|
| Library, slow | 1,347, 1,353, 1,400 | 796, 951, 906 |
| Port, slow | 1,149, 1,183, 1,223 | 576, 698, 641 |
| Library and port, fast, one run | 1,270 and 1,252 | 270 and 394 |

## Pipelines of 500 MiB

**The library refused them**, since a node queues 256 MiB. Blocking in `put` would stall an async task, and a larger queue in the node
would admit more small writes too. So large writes wait their turn in the client, for at most 1 s. That is a deeper queue and not true
backpressure, which a call that neither blocks nor takes longer than 2 s cannot give.

**The port disconnected** a client that sent everything before it read. At 128 MiB of replies the node stopped reading, and each side
waited for the other. The node now buffers such a client's commands, within the 512 MiB of all connections. It waits 0.2 s first, so
that a client that reads slowly is still held back by its socket.

## Not done: `EXISTS` without the value

A lookup reads the record with no lock, and the cleaner may have reused the segment meanwhile. Only the checksum, which covers the
address, head, key and value together, shows that the bytes are that record. It also finds damage. A read of the head alone can be
checked for neither. The steward does read only heads for puts ([key-check](key-check.md)), but it knows that its own slot is current.

A second checksum for head and key would do, at the price of a new record format and a second hash for each write. Sending these
commands to the steward would lose the check for damage. Below 10 KB the value costs little, so we did neither.

## The port on `auction`

| Found | Change |
|---|---|
| A turn of over 300 µs counted as a gap between jobs. Overloaded, the port stopped driving its node, and two threads shared the core. | Only idle time counts. |
| A connection had 2,048 keys in flight, which at 1.7M a second is 1.2 ms. | 4,096. More would make other connections wait longer behind a bulk reader. |
| A generator that fell behind spent 35% of its time in page faults. | Its heap is touched first, for Valkey too. |
| The port's generators had BBR, and Valkey's Reno. | Both have Reno. |

With 7 nodes, 7 generators and 6 stewards, for 3 s. No answer was wrong.

| | Old | New |
|---|---|---|
| Slow, 10M keys, the new generator on both sides: p99 in ms at 4M | 2.62, 1.96, 1.50 | 1.62, 1.53, 1.47 |
| At 5M | 145, 118, 4.4 | 2.5, 3.5, 1.96 |
| Share completed of 7M | 84, 91, 79% | 95, 92, 100% |
| Fast in a bad spell, 20M keys: share completed of 10M | 50, 57, 61% | 85, 76, 81% |
| Of 12M | 64, 69, 60% | 74, 67, 79% |

So it copes better near and past saturation. We could not show a higher passing rate. On fast, a trial with a window of 8,192 passed
12M twice with 5M keys and a roomy pool, and failed 11M twice with a smaller pool. With 20M keys no run of 10M to 14M passed.

What did not help:

- **Less work in the protocol.** At 1.25M lookups/s the kernel has about 55% of the port's thread, and no function has 5%.
- **Holding replies for 100 µs while more are due.** With a roomy pool the p99 at 12M was 1.29 ms against 1.76. With 20M keys the run
  without it did better. That was one run each, and it was left out.
- **Other splits**, below. A generator needs about 300 ns for a lookup on fast, most of it to draw keys and check answers.

The p99 in ms on slow, with 10M keys and 2 s a rate. "Over" is above 500. The host withheld CPU in the runs marked *.

| Nodes + generators + stewards | Gather, µs | 5M | 6M | 7M |
|---|---|---|---|---|
| 7 + 7 + 6 | 50 | over*, 3.4, over | over*, over, 406 | over*, over, over |
| 7 + 7 + 6 | 150 | 2.02*, over*, 21 | 28*, over*, 81 | over*, over*, 350 |
| 8 + 6 + 6 | 150 | 55*, 4.7*, 24 | 204*, over*, 6.0 | over*, over*, over |
| 9 + 6 + 5 | 150 | 11*, 6.3, 6.1 | 104*, 28, 12 | over*, 385, 19 |
| 10 + 5 + 5 | 100 | over*, over*, 2.2 | over*, over*, 8.6 | over*, over*, 412 |
| 8 + 4 + 8 | 100 | 4.1*, 2.04, 1.9 | 342*, 4.7, 3.6 | over*, over, 41 |

8 + 4 + 8 did best there. On fast its four generators were 83% busy at 10M, in one run before their heaps were touched, so they
should limit it near 12M. By arithmetic 14M needs 5 or 6 generators, 8 nodes and 7 or 8 stewards, and there are 20 cores for them.
Twice Valkey is still missed. It would take cheaper frames ([cores](../lookups/cores.md)) or generators that do not count toward the cores.

## The port's 3.5 ms on `ycsb-c`

It is not the workload. On fast the old code passed 7M and 10M three times of three, with a p99 of 0.39 to 0.61 ms, and the new with
0.42 to 0.60. On slow the old code once had 3.8 ms at both 4M and 7M, and otherwise 0.8 to 1.8. The new had 0.9 to 1.7.

A p99 of 3 ms at any rate, with the median unchanged, is what a neighbour's time slice looks like. The port's thread was the only data
thread that did not ask for short slices. With a program that is busy for 6 ms in 36 on one node's core, at 7M on fast:

| Old | New, with ordinary slices | With short slices |
|---|---|---|
| 3.01, 2.78, 2.99 ms | 2.75, 2.91, 3.47 | 2.29, 2.06, 2.32 |

That reproduces the symptom, and short slices ease it. We do not know what shared a core in the first run, if anything did.
