# A burst of large reads, or one slow caller, got a bidder's own node evicted

Date: 2027-01-07

Found by a tester of the library.

## How it showed

A bidder flushed 3,000 lookups of one value of 1 MiB, and its node stood still for 1.8 to 5.3 s. In another case a thread at nice 19 on a crowded core only called `status()` in a loop.
Other threads' reads waited about a second, and the node was evicted up to 8 times in 15 s.

## The causes

Lookups of one key share a request, or a copy, and the value was copied to all of them in one call. And the node's thread took locks that callers take too: the status, the queue of requests and each
caller's mailbox. A caller that lost its core inside one stopped the node.

## The fix

Copies of large values pay into the [turn's budget](costly-writes-evict-stewards.md), and may use half of it. Lookups that find it spent are sent again. A steward also reads large records for its cache
at a bounded pace, where each lookup of a hot key used to start a read of its own.

Callers and the node now share no lock. The status is swapped whole. Requests, orders, results and wakers cross in piles (`crates/client/src/pile.rs`), which are added to with one exchange and taken whole with another.

Other ways were weighed. With `try_lock` the node goes on, but every other caller still waits for the slow one. The usual concurrent queues make the taker spin while a place is claimed and not filled, which is
the same stall. A first version kept the waker in an `AtomicWaker`, which can run `wake` inside `arm()`, and that would deadlock a caller that arms under the lock that its `wake` takes.

Afterwards a small read waited 16 ms in both cases, and nobody was evicted.

## The tests

`a_burst_of_reads_of_one_large_value_does_not_stall_its_node` in `crates/cli/tests/bursts.rs`, and `a_caller_that_stands_still_inside_the_library_does_not_stop_the_node` in `crates/client/tests`.

The loom tests run on the piles. Without a lock the queue has too many orders to try them all: three tests had not ended after four minutes. They now allow three preemptions. One of them required that the
engine is never woken in vain. It can be now, by a request that it took before its caller had counted it, so the test requires that it is woken if enough requests wait, and never if too few were made.

## The cost

Two more allocations for each flush and each delivery, and one module with `unsafe`. The limit of 65,536 waiting requests can be passed by flushes that race. The allocator's own locks are still shared with callers.
