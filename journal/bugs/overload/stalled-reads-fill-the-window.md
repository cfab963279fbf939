# Reads that waited for a dead node kept other shards' keys from starting

Date: 2027-01-07

Found by testers of histories and of the library.

## How it showed

A node served 400,000 keys a second as plain `MGET`s, and another node was killed. From 0.1 s later until the recovery, 40 to 75% of the `HS.MGET`s for healthy shards alone got `TRYAGAIN`.
Through the library, no auction had any answer for 270 to 390 ms.

## The cause

A job keeps its whole weight until its last key is answered, and nothing starts once 65,536 is under way. Every batch has a key of the dead node, so that took 160 ms.

## The fix

Once more is under way than the window, the node looks every 5 ms for jobs whose open keys all belong to stewards that are silent or evicted. It sets those aside, where they go on
waiting but count against a bound of their own. Past that bound they are refused, and the healthy jobs are not. Writes are treated alike.

## What lost

Counting only a batch's open keys would have given three times the room and no more. Setting aside every old job, whatever it waits for, would have lifted the bound under overload, which is where it is needed.

## The test

`jobs_that_wait_for_a_dead_steward_keep_no_others_from_starting` and `past_a_bound_they_are_refused` in `origin/stalled.rs`.

## The cost

While a steward is silent, a node may hold twice as many jobs as before. Jobs that wait for two memory servers that are away are not set aside.

## That was not enough

This entry called the bug fixed, but the case through the Redis port still failed, in 4 runs of 4: about 80% of the healthy batches were late. The tests above only count refusals in a model with no clock on its work.
A trace of the node's queues showed two more causes.

- **Parked lookups took the thread.** Every lookup for the dead steward was tried again in one go, every 15 ms or every microsecond for each. With tens of thousands of them, healthy batches took 20 to 50 ms.
- **Shedding then stayed on.** Those long turns looked like queues at the memory servers, so the node began to shed. Plain `MGET`s can wait, so they pass the window, but they count in it.
  The window had shrunk below their weight and grew by a sixteenth in 100 ms, so nearly every hurried batch was refused until long after the recovery.

Parked requests now go in slices of 256, or as many as the round has started. A lookup whose steward is out of reach is filed under its shard, and costs nothing until that changes (`origin/parked.rs`).
When the queues are short, the window rises at once to what the unhurried batches had under way.

The tests are those in `parked.rs`, and `batches_that_can_wait_do_not_keep_the_others_out_once_the_queues_are_short`. [Large values](stalled-large-batches.md) had a cause of their own.

A backlog now leaves at 512,000 requests a second on an otherwise idle node, and not all at once. Just after the recovery, the clients' own backlog can still overload the node: in one run hurried batches were refused for 130 ms then.
