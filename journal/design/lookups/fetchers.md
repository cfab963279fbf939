# One member, several threads

> Replaced by [reader](reader.md). A node has one thread again.

Date: 2027-01-06

## The problem

A member was one thread, and the way to use a second core was a second member, which doubles the links. In a profile of a saturated node, about 45% was the steward, a third was reading, checking and copying
records, and the rest was asking and the origin's side of writes.

## Options

| Option | Verdict |
|---|---|
| Hidden members inside one process | No protocol change, and known to double the rate. But seats, maps, copies and links all multiply. Not built. |
| Callers check and copy records from shared buffers | By arithmetic it saves 30 to 40 ns of 600: the node would receive into cold memory each time. Not built. |
| Threads that only read and write sockets | It moves the kernel's quarter, and adds two crossings to each of four hops. Not built. |
| A steward for each core | It needs a log and a fence for each. Not built, and it is what the rate now waits for. |
| **Fetchers** | Chosen. |

Once each key of a batch has its slot, a record's checksum is all that safety needs. So the node hands whole batches to a worker, which has read-only connections of its own. A whole round goes to one worker, so
frames for lookups do not grow with the threads. The worker gives back whatever is unusual, so retries, hedging and expiry are still written once. The member has one seat, lease and map, and one set of links to
its peers. It does have one more connection to each memory server for each worker in use.

## What it gained by itself

`auction` at quarter scale on a Zen 3 machine, two cores for each bidder and its generator, one short run for each cell, p50 / p99 in ms (bc0cbc2).

| | 3M | 4.5M |
|---|---|---|
| One thread | 1.33 / 2.9 | 2.6 / 14 |
| Two | 1.31 / 4.3 | 2.5 / 38 |
| One, in a second pair without the queueing term | 1.30 / 7.1 | 2.2 / 4.4 |
| Two | 1.33 / 4.7 | 1.7 / 3.1 |

That is within the noise, or a quarter off the p50 near saturation. At 4M the workers took 2.3 cores and the nodes' own threads 11.6. We had expected the workers to take a third. They took a sixth, since frames to peers
stay with the node and pacing had not shrunk those at this size.

A node hands off only while its own thread is busy for over 60% of the time, so the default of two threads costs a lightly loaded node nothing.
