# Restarts of memory servers gave an absent ledger a gap

Date: 2027-01-10

Found by an independent check of a record of requests.

## How it showed

A ledger was stopped, 100 spends a second went on, and memory servers were restarted in turn, each once the cluster was healthy. With 10 stewards and 3 servers of 512 MiB, the ledger was dropped at the third restart. Its feed lacked all 194 spends, about 19 kB, where the pool should keep about 96 MiB.

## The cause

A restart makes the stewards seal their segments on that server, however little those hold. The cleaner cannot move pages, so each segment of the feed was retained and counted whole. A steward's death or restart does the same, once the cleaner comes to its segments.

## The fix

Repair replaces both replicas of a retained segment by stubs, which hold only its appends and its footer. Checksums go by the offset in the segment, so the bytes are copied as they are.
The coordinators do not know how much a segment holds, and a dead steward cannot tell them. So they try 1/256 of a segment, and the copier reports the length if that is too little.

While room is ample, a segment counts against the eighth by its stub, even before it has one. In a shortage it counts by the room that it really takes, so the feed yields as fast as before.

A stub replaces a good replica, unlike most twins. So its copier waits for every replica that is up, and a reader tells replicas apart by their extents, since the new one can be on the same server.

## The test

`a_few_changes_are_kept_for_a_ledger_however_many_servers_restart` in `tools/sim/tests/simulate/feed.rs`.

## The cost

A retained segment that is at most half full is copied twice, and a fuller one costs a twin that is dropped. The map has a row for each stub, in formats that are not yet released.
A fault still costs 1/256 of a segment for each one that it seals. Stubs lie among the tables, and one in a table's site drops its ledgers like any retained segment.

## Not chosen

Letting whole segments use all free room would only have put the gap off, by a factor of eight at most.
