# What a write costs its caller and its origin

Date: 2027-01-08

**The problem.** On a Xeon VM a put took 1.7 µs of its caller's thread and 2.2 µs of its node's. At 3M updates a second that is 12 cores. The aim was 0.7 µs for both.

**The roofline** is about 0.2 µs in user space (estimated): one reading of the clock, two copies of 400 bytes, a hash, and eight cache lines that change cores in one run.
The kernel adds its copy and a share of each frame, which was 0.4 µs at 40 writes a frame.

## Where the time went

We expected encoding. Postcard was under 1% of the profile, and nearly all the rest was cache misses.

- A value lived until its reply, so each allocation got cold memory, and another thread freed it.
- `Job`, `Done` and the origin's entry each had room for a whole `Lookups`, of over 200 bytes. A write moved through a dozen of those.

## What each change gained

One pipeline kept 2,048 writes in flight to 10 stewards and 3 servers, on an idle 32-vCPU EPYC VM. Two in three were puts of 372 bytes, and the rest increments.
The builds ran in turn, for 1.2 s each. The host took under 1.1 s from each of the first two rounds, and over 120 s from the third. The caller's time includes making the key and value.

| Build | Writes a second, thousands | Caller, ns |
|---|---|---|
| Before, with give-up times already in a heap | 846, 804, 784 | 349, 543, 366 |
| Packed at the flush, with fixed layouts (aad6d4f0) and [the agenda](sessions.md) | 999, 1,045, 563 | 480, 567, 559 |
| Packed as it is submitted, with prefetches (ae8edbec) | 939, 1,073, 828 | 373, 390, 439 |
| `Lookups` boxed (a91d45e5) | 1,074, 1,173, 900 | 372, 328, 395 |

The node's thread polled whenever it had nothing to do, so its time is only a bound: 0.69 to 0.90 µs in user space before, and 0.45 to 0.65 after, with 0.4 in the kernel.
So a write takes about 1.2 µs in all, and **the aim is missed**.

On one crowded core, 946de205 and the end of this work ran twice in turn. The caller took 759 and 840 ns before, and 270 and 232 after. The node took 1,469 and 1,613 before, and 955 and 795 after.

Packing at the flush was a mistake. By then the value has left the cache, and the caller pays for a cold copy. The box costs each new batch an allocation, which was not measured.

## What was not built

| Option | Why not |
|---|---|
| A fixed layout for each operation | Postcard did not show in the profile, and each new operation would need two encodings. Only a write's head and a plain result are fixed. |
| Keeping a sent write only in its frame | A frame is confirmed before its writes are answered, and a refused write must be sent again. |
| Having callers fill a buffer for each steward | They would need the map, and at 27 writes a millisecond a buffer would hold one or two. |

## Few writes for each frame

At 27,000 writes a second and no lookups, the node sent a frame for every two writes, and its thread polled for a whole core in every build. Nothing paces such a node.
Beside auctions it is paced, and live writes now wait for their link's next frame. What that gains by itself was not measured.

## A lone put: polling lost

01543915 had `wait()` and the Redis port poll for 150 µs before they slept, while lone requests were that quick. But a put through ten stewards took 492 to 522 µs in the two quiet rounds, with it or without,
and 575 to 655 µs through the port. With two stewards on crowded cores the caller still slept 1.15 times for each put. A later commit took it out again.
A put wakes a steward, and then servers three times in turn. Its origin's two wake-ups are the smaller part.

## Loading

`load` made two copies of each row before the library's. Rows now stay in their batches (932ccdf2). That moved nothing on the idle machine: 5M keys of 375 bytes loaded at 0.91M and 0.93M a second
before all of the above, and at 0.98M and 0.97M after. Those builds had the steward's old write path, and checked a CSV file on one thread before they began.

We had thought that [CSV cannot be cut](../files/bulk-load.md), since a quoted field may hold a line break. But the part before such a cut ends inside a quote and fails, and any failure has the file read in order.
A header in a later part counts as a failure too, because the rows before it decide whether it has a title. So CSV is now checked on up to eight threads.

With all that, the loader took 2.5 and 3.0 s of CPU for a million keys on crowded cores, where 946de205 took 4.5 and 4.9. Its rate on an idle machine was not measured again, so 2M keys a second has not been shown.
One thread still parses the whole file for the load itself.
