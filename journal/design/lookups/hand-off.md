# Between a caller and its node

Date: 2027-01-08

## The problem

At full shape the caller's thread took 780 ns a lookup, and the target was 300. [An earlier try](../testing/cheaper-generator.md) had left a flat profile.
By source line, slabs had 7% of it, the allocator 8%, and the give-up heap 3%. Plain calls did about 60% of a pipeline's work, with a dozen allocations each, half of them freed by another thread.

## What was changed

Shares are of the caller's thread, in one profile before and one after. No change was timed alone.

| Change | Before | After |
|---|---|---|
| Jobs lie in rings and not in slabs, so a place is known without a read. | 7.1% | 3.6% |
| 128 jobs share an entry in the give-up heap. | 2.8% | 1.8% |
| Only the keys of a batch in flight are kept, and `Pipeline::write` borrows. This is the allocator's share. | 7.6% | 5.5% |
| The generator draws 2,048 keys ahead, prefetches in passes, and judges answers before it starts requests. This is its loop's share. | 12.3% | 10.2% |

A job no longer counts a reference to its mailbox, which was a line that both cores wrote. Valkey's generators have the last row's drawing and prefetching, the ring and the borrowed writes.
Later, and not timed: draws of chances are inlined, and short counters are read with no checks for overflow.

**Together the first four took the thread from 625 to 559 ns, and at full shape the target is missed.** That is one run each of 6 bidders at 200,000 lookups a second and a cadence of 500 µs, on a busy machine.
When that machine was calm, the same shape took 313 and 326 ns before, and 285 and 262 with every change.
At full shape on another, quiet one, with all of this and two threads, it took 680 ns at 6M and 740 at saturation. We had expected half.
Prefetching moved the waits more than it removed them. What is left is wakes (17%), comparing values (11%), drawing (about 11%), and nothing else over 9%.
Comparing costs two thirds as much even when the same thread wrote the values. The larger gain was [one thread](one-thread.md).

## Plain calls

- One envelope carries a request to the node and its result back, so the thread that allocates it frees it.
- A mailbox keeps its first waker in place.
- 64 alarms of one thread share a sheet, and the alarms' thread hears only of sheets. It had taken 0.11 cores at 1.1M lookups a second on the busy machine, and takes 0.07 at 5.7M on the quiet one.
- A thread keeps up to 512 KiB of the batches that it drops, so the node seldom grows one.

At full shape, tokio tasks complete 5.7M a second where a pipeline completes at least 7.9M, which is at most 72% and short of three quarters. Threads complete 6.1M with a p50 of 0.7 s.
These have three threads in a bidder, since the generator hands its calls on. At quarter scale and 3M, tasks have a p99 of 2.5 ms and a pipeline with two threads 2.2.
The first run with threads, at 4M, completed only 1%, with 10 cores in callers' threads. We guess that 40 generators each started 512 threads on memory that had never been touched.
They now start at most 128, which was not measured at that size.

## Starting the benchmark

Memory servers that shared a core touched their memory in turn. They are now pinned once they serve. Full shape starts in 11 s on a fresh machine, where it took 16, and in 2.3 s after that.
