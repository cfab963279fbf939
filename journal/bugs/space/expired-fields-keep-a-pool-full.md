# Expired fields keep a pool full

Date: 2027-01-09

## How it showed

An independent test of the fixes for room filled three servers with hashes, and removed one. A small field of each hash expired, and then one with 99% of its bytes.
A minute later the pool was still `Full`, every put got `OOM`, and 4 to 44 segments were on one server. Nothing was lost, and deleting a tenth of the keys ended it.
The final script showed it in 2 runs of 2, and variants in 4 of 9. With whole keys expiring, the pool had room within a second.

## The cause

Both parts were in `has_claim`, in `steward/write/step/room.rs`.

1. In a `Full` pool, upkeep may rewrite a hash although that frees next to nothing. It uses up free segments, and leaves garbage that is too thin to clean.
2. Once room is scarce, no record outside a victim is rewritten, even from 4 KB to 50 bytes. The slots keep their sizes, so the cleaner finds no victim.

## The fix (2027-01-10)

A rewrite must halve its record in a `Full` pool too. A record that is left as it is has its *slack* noted, and surveys count that as dead. The cleaner then takes such segments, and records shed what has expired as they move.
So no room is spent before it is sure to come back. The same serves forgotten ids, expired keys with ids and [buried](deletes-wait-for-ids.md) values.

We did not give large rewrites a part of the last reserve. One that only halves its record leaves garbage that is spread too thinly, and the cleaner would then have no segment to move into.

**Cost.** The notes take up to a 64th of a node's memory, and only while puts are stopped. Past that, they cover the first segments only.

## The test

`tools/known-issues/cases/expired_fields_keep_a_pool_full.py`, which showed the bug just before the fix.
