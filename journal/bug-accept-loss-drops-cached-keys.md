# `accept-loss` deletes hot keys of pooled shards that could still be read (open)

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

With nodes too small to own the index, the pool lost power. Between 5 and 49 hot keys had their values just before `accept-loss` and were absent after it, in 3 of 5 runs. With owned shards they stay.

## The cause

A shard whose tables are lost is rebuilt from the buckets that its steward has in memory. A pooled shard's steward caches records but not their slots, and it drops the cache, since a cached value must not outlive its slot.

## The fix

None yet. A cached entry could keep its slot and place, so that the rebuild puts them back and the round for lost segments writes the record anew. Every write and relocation would have to keep that up to date.

## What lost

Putting the cached values back as ordinary writes after the rebuild was rejected on paper: the key would read as absent in between, and a delete in between would be undone.

## The test

The case `accept_loss_drops_cached_keys`.

## The cost

None yet.
