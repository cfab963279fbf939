# `accept-loss` deleted hot keys of pooled shards that could still be read

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

With nodes too small to own the index, the pool lost power. Between 5 and 49 hot keys had their values just before `accept-loss` and were absent after it, in 3 of 5 runs. With owned shards they stay.

## The cause

A shard whose tables are lost is rebuilt from the buckets that its steward has in memory. A pooled shard's steward caches records but not their slots, and it dropped the cache, since a cached value must not outlive its slot.

## The fix

The cache stays. When the rebuild begins, each cached key that has no slot gets its record written anew, as a relocation into an empty slot (`restore_cached` in `steward/shard/load.rs`).
That is upkeep, which a key's queue does before any write, and lookups are answered from the cache meanwhile. So the key is never absent, and no delete is undone.
Until all such records are published, the shard evicts nothing from its cache, refuses scans, and does not adopt its new tables.

## What lost

- *Putting the values back as ordinary writes after the rebuild.* The key would read as absent in between, and a delete in between would be undone.
- *Keeping each cached entry's slot and place.* Every write and relocation would have to keep that up to date, and a round for lost segments may already have called the shard clean.

The first test made its keys hot with reads. Those of a pooled shard do not pass the steward, so nothing was cached. It now writes them.

## The test

`accepting_the_loss_of_pooled_shards_keeps_the_values_that_are_cached` in `crates/cli/tests/operations/loss.rs`.

## The cost

`accept-loss` takes one more write for each such key. A shard's index stays in memory from when its rebuild begins until it has new tables.
