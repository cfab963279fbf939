# Old bytes in a reused segment stopped a catch-up for good

Date: 2027-01-07

A tester of damage in the pool found this with no damage. With segments of 16 MiB, keys were overwritten with arrays of the number 9,000,000 until segments were reused.
A stale table then never caught up, and its keys answered `TRYAGAIN`.

Behind the log's end lay an old value, which read as a head with a length of 9 MB. The catch-up asked for all of that in one read before it could check the checksum.
The server refuses a reply over 8 MiB, so the node closed the link and began again, 23 times a second.

The [reader of logs](damaged-batch-ends-the-log.md) asks for at most 256 KiB at a time. It follows no length that is over a frame, since a batch was written in one.
Behind a batch with a stamp it follows no length in a head that has none, so old bytes cost no read at all.

The simulator had missed it because its segments have at most 64 KiB and its values are text. Its fault `Litter` now fills each new segment with noise, or with one number that
reads as a plausible head. `old_bytes_in_large_segments_cause_no_read_that_a_server_refuses` uses it with segments of 16 MiB, and failed before with "the reply would not fit a frame".
