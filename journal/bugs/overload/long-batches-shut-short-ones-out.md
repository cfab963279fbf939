# A few clients with long batches made every short read fail

Date: 2027-01-07

A developer who worked on stalls found it. Eight connections sent `HS.MGET`s of 10,000 keys without reading the replies. Another client of that node read one key with a deadline of 10 ms,
and 156 of its 156 reads failed. With one such connection, a third did.

## Cause

That they did not read played no part. All lookups stood in one queue for admission, and a job is refused if that queue would take a quarter of its time. Eight long batches keep it at tens of milliseconds.
Once started, a batch also put all its keys into the queues of stewards and memory servers, which serve in order.

## Fix

A batch is *deep* if it has over 256 lookups, counting what its connection already has under way, so a pipeline of short commands is deep too. Deep batches have a queue and a window of their own.
Shedding judges a short batch only by the short ones under way.

That alone left 39 failures of 88. So for a second after a short batch, one of over 1,024 keys starts in slices of 512 (`origin/slices.rs`). The next follows when fewer than that are open,
or after 1 ms, since those may be stalled. Then 3 of 116 failed, and none beside one connection. The machine had twice as many running threads as cores, and each figure is from one run.

The tests are the two in `slices.rs`.

## Cost and what is left

A node may have two windows of lookups under way. A long batch that is sliced takes more round trips, and the node's own thread reads most of its records. That was not measured.
There are two classes and no share for each client, so very many connections with short batches are still an overload for all. Long batches on *another* node are sliced only if that node has short ones too.
