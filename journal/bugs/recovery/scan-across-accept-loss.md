# A scan across `accept-loss` missed keys that were readable throughout

Date: 2027-01-09

An independent test of the clients found it.

## How it showed

With pooled shards, the pool was lost in the middle of a `SCAN`, and the loss accepted. No page failed, but 1 to 6 of about 500 hot keys were missing, though their steward's cache had kept them.

## The cause

Such keys are inserted into an empty index of the old size. One that had lain in an overflow bucket went to its home, which could be behind the cursor. A cursor begins a shard again only if its size has changed.

## The fix

A shard that gives its tables up with values in its cache now grows, and answers no scan until it has the new tables (`steward/shard/mod.rs`).

## The test

`scans_wait_for_tables_of_another_size_once_cached_keys_get_new_places` in `steward/shard/restoring_tests.rs`.

## What it costs, and what it does not cover

Those tables are one size larger until they shrink as any sparse table does. A table of 1 GiB cannot grow, so it can still have a scan miss such keys. That takes a shard of 20M keys, where the manual allows 15M.

## A table with a lost slot, 2027-01-10

Such a table is rebuilt at its old size, and the shard then answered scans again. `scans_go_on_waiting_if_the_next_tables_have_the_same_size` shows that on a steward alone; it was not tried on real processes.
The shard now remembers that its keys have changed places until its size has changed, and grows as soon as the lost slots are deleted. Only its steward knows that, so a scan can still miss such a key if that steward dies in between.
