# A busy steward's lookups get a thread of their own

Date: 2027-01-10

## The problem

One thread did a bidder's lookups, its writes and its stewarding. At quarter scale it is full between 5M and 6.25M lookups a second, and a cycle of writes or a pass of the cleaner holds up every auction behind it.
With 3 bidders at 625,000 lookups a second each, separate stewards (`--stewards 3`) took the auctions' p99 from 122 ms to 3.6, for 12% more CPU time and three times the frames at the servers.

## Options

| Option | Verdict |
|---|---|
| A second member in the process, which only stewards | Not built. It needs no new argument for safety. But every rule of the coordinators that counts members would have to know of pairs, 40 bidders would have 80 sessions each, and its verbs cannot ride in the reader's frames. |
| Origin and steward on two threads that share the node's state | Not built. They share the map, the lease, the sessions and the barrier. |
| The reader moves, with read-only connections of its own | Built first (`99575164`). The steward's frames cost the servers more than the thread gained. |
| The same, and the steward sends only on a beat | Not built. Two frames a cycle for each server would add two beats to an update, which leaves nothing of its 10 ms. |
| **The reader moves and takes the connections along. The steward's frames ride in its own.** | Chosen. |

The reader already saw the node only through one trait, so that was the cheapest place to cut. The cluster sees nothing of it, and a node with one core, no shards or few writes runs as before.

## Connections of its own

These ran on a 32-vCPU AMD EPYC, twice each in turn, for 3 s at each rate with 4M to 8M keys. Such small pools clean harder than the headline's. Readers detached from 5,000 changes a second. The host kept the cores waiting for under 4 s a run.
A cell has the auctions' p50 and p99 in ms.

| Shape and rate | One thread | Two, with connections of their own |
|---|---|---|
| 10 + 3, 5M | 1.2, 19; 1.0, 6.1 | 1.1, 19; 1.1, 25 |
| 10 + 3, 6.25M | 36, over 2,000; 3.9, 93 | 3.7, 61; 3.7, 62 |
| 10 + 3, 7.5M, share completed | 87%, 90% | 96%, 98% |
| 26 + 2, 4.17M | 3.5, 12; 2.7, 5.3 | 6.5, 16; 6.8, 18 |
| 40 + 12, 6M | 11, 406; 7.7, 25 | 10, 197; 8.6, 42 |
| The same with 10 stewards, once | 4.1, 14 | 6.3, 35 |

The servers went from 2.4 to 2.7 of their 3 cores at 5M, and the pool slice's period more than doubled. Where cores are shared a second thread gains nothing, since all wait for the same cores.
So the verbs must ride, and a node does not detach its reader while its thread waits for a core for a tenth of its time.

## Riding

These are test builds with 3 bidders and 2M keys, on a busy Xeon whose other work took its idle cores. So only large differences count.

| Case | One thread | Two, riding |
|---|---|---|
| 1.2M on 2 servers: auctions' p50 and p99 in ms; cores; pool frames for a lookup | 0.87, 5.5; 3.8; 0.018 | 0.73, 3.8; 4.5; 0.023 |
| 1.6M, the same | 2.1, 74; 4.7; 0.009 | 0.78, 4.5; 5.2; 0.017 |
| 1M on 4 servers, and a node and a server are killed. Auctions that miss 8 ms in the next 2 s, twice | 68%, 63% | 4%, 19% |
| Auctions and updates that failed in those runs | 10,217 and 23,875; 15,067 and 37,973 | 0 and 5,093; 0 and 0 |

With connections of its own, the first row had 0.030 frames for a lookup. At a period of 0.3 ms, 8% of the batches waited for a watermark, against under 2% with one thread. Posting it before all other work gave 5%, in one disturbed run.

Three runs each in turn, with 4 bidders at 2.2M while the machine was busier, told less. The auctions' p99 was over 2,000, 166 and 27 ms with one thread, and 133, 16 and 121 with two. We did not find the cause of those stalls.
A change of threads in the first 100 ms of a run showed none that one thread did not have.

Tokio tasks gain too, though a bidder then has four threads on two cores. Offered 1.8M, once each, they completed 0.96M with one thread for the node and 1.48M with two, where a pipeline completed it all.
The library's part of their thread is small: no function of it has 0.5% of the process's samples. For single keys, the bookkeeping of jobs is about a tenth of a flat profile. Neither was changed.

## What keeps it safe

- The reader gets the member's inputs in their order, so it is the member's own reader a little later.
- A member that confirms a map promises that it reads by no older one. It posts the map first, and the reader takes its notes after it has read a socket and before it looks at the bytes.
- Each of the member's links stands for one connection, which bears the member's name. So order, fences and sweeps are as before.
- Each thread finds missed time by itself, so leases cross over on the boot clock, at a time that is never later than the true one.

The simulator runs both halves, and pauses one alone. One of its first 1,100 plans had a reader that served an expired field, in a plan with a freeze of 32 ms. The member had passed on the bound on the stewards' wall clocks as of now, and not as of when
it heard it, which drops a freeze that only the reader has found. With that changed the plan passes. The run was not traced further.
The tests fail if the member passes no invalidation or no map on, or if the reader's leases never end. The order of notes and frames on real sockets was [tried with stalled threads](../../measurements/breaking-the-detached-reader.md).

Once the verbs rode, the faults that wait for a swap or an append no longer struck, since the simulator looked only at the member's frames. The test that switches the rules of lookups off showed that.

## Wrong guesses

- We expected the second core to be a whole one. The lookups' thread got only 15% cheaper where a third of its work had left, and we suspect that the two vCPUs are halves of one core.
- We expected the steward's frames to be few. A cycle takes about four to each server, and all but the watermark's had been riding.
- We began at 25,000 changes a second. The second thread's wake-ups cost about a fifth of a core, so it now begins where stewarding takes that much.

## Not done

- Riding has not been timed on a quiet machine, at quarter scale, at the pool slice or at full shape. `bench --least-changes 1000000000` keeps one thread, and `0` forces two.
- Repair's bytes pass through the reader's thread and connections. Its checks and bookkeeping do not.
- A change of threads dials the pool anew and drops the copies. Handing the sockets over would spare that.
- The watermark crosses two wake-ups. The reader could post it by itself when the swaps' replies are as expected, if the steward took a note of that before it answered again.
