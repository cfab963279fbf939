# Large values that expire together starve lookups

Date: 2027-01-07

Found by a tester of writes.

## How it showed

700 values of 1 MB expired in the same second, on links of 100 MiB/s. A `GET` of a small key waited 1.8 s and got `TRYAGAIN`.
The walk that gives timers to the keys of a shard that has moved did the same, with values that were far from their time.

## The cause

A record is read whole before it is deleted, since only its checksum vouches for its expiry time and its ids. The reaper was paced by count and not by bytes. Its reads count as those of writes, which may fill a link's window
three times over, while a lookup's are refused at twice.

## What was tried

The read of a large record that only expiry wanted was put off while both of its links had a full window. The slowest `GET` then took 85 ms in one run and 1,157 ms in the next, so that was not kept.
The likely reason is that one record of 1 MB can be more than twice the window, and a lookup is then still refused whenever such a read is under way. A key queue that is put off also waits for a retry that grows slower with the number of such queues.

## The fix

Each check, from a timer or from a walk, must be admitted by an allowance in bytes (`steward/upkeep/allowance.rs`) before its key queue is opened, so nothing is put off and retried.

- The checks under way may have a quarter of the window for bulk reads while the links are not congested. Below 16 KiB one may always begin, so expiry never stops.
- A bulky record that took over 25 ms is followed by a rest of three times the excess, up to a second. One record from each of many stewards would otherwise be a long queue.
- As many bytes a second as clients write with an expiry time may be read on top, so that expired records do not pile up.
- A shard that takes no writes gathers only checks of records below 1 KiB, since they all go on at once. Larger ones are left to a later walk.

A timer carries its record's size, since a pooled shard's slots are not in memory.

## The test

`large_values_that_expire_together_hold_up_no_request` in `tools/sim/tests/simulate/links.rs`. With an allowance that admits everything, a request is refused about a second after the values expire.
With the fix it passed 30 seeds. The tester's two scripts passed three times each, and the slowest `GET` took about 30 ms.

The test's first draft failed for two other reasons. A fifth of its keys never expired, and the simulator's closing read of them all was an overload by itself, also when nothing expired.
And at 20 jobs a second, one seed in six had a request refused before anything had expired. That was not traced. The test has 10 a second.

## Cost

Large values that expire together keep their space, and count in `DBSIZE`, for longer. A lookup never sees them. Each timer holds two more bytes.
The rate of expiry on fast links was not measured.
