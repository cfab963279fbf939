# Large values that expire together starve lookups (open)

Date: 2027-01-07

Found by a tester of writes.

## How it showed

700 values of 1 MB expired in the same second, on links of 100 MiB/s. A `GET` of a small key waited 1.8 s and got `TRYAGAIN`.

## The cause

A record is read whole before it is deleted, since only its checksum vouches for its expiry time and its ids. The reaper is paced by count and not by bytes. Its reads count as those of writes, which may fill a link's window
three times over, while a lookup's are refused at twice.

## What was tried

The read of a large record that only expiry wanted was put off while both of its links had a full window. The slowest `GET` then took 85 ms in one run and 1,157 ms in the next, so that was not kept.
The likely reason is that one record of 1 MB can be more than twice the window, and a lookup is then still refused whenever such a read is under way. A key queue that is put off also waits for a retry that grows slower with the number of such queues.

## What is left to try

Pace the reaper by bytes, at the rate that bulk work may have, and count the keys that are written in bytes too, so that it keeps up. A timer would have to carry its record's size, since a pooled shard's slots are not in memory.

## The test

`tools/known-issues/cases/expiry_starves_lookups.py`, which is expected to fail.
