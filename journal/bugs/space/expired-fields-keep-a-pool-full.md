# Expired fields keep a pool full

Date: 2027-01-09

This bug is open, and no fix has been tried.

## How it showed

An independent test of the fixes for room filled three servers with hashes, and removed one. A small field of each hash expired, and then one with 99% of its bytes.
A minute later the pool was still `Full`, every put got `OOM`, and 4 to 44 segments were on one server. Nothing was lost, and deleting a tenth of the keys ended it.
The final script showed it in 2 runs of 2, and variants in 4 of 9. With whole keys expiring, the pool had room within a second.

## The cause

This was read from `has_claim` in `steward/write/step/room.rs`, and not proved.

1. In a `Full` pool, upkeep may rewrite a hash although that frees next to nothing. It uses up free segments, and leaves garbage that is too thin to clean.
2. Once room is scarce, no record outside a victim is rewritten, even from 4 KB to 50 bytes. The slots keep their sizes, so the cleaner finds no victim.

A fix could demand that a rewrite halve its record in a `Full` pool too, and give such rewrites some room when it is scarce.

## The test

`tools/known-issues/cases/expired_fields_keep_a_pool_full.py`.
