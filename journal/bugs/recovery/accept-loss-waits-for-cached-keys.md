# `accept-loss` could wait for ever for a cached key

Date: 2027-01-08

Found by reading [the fix that keeps cached values](accept-loss-drops-cached-keys.md), and then shown on one steward in tests. Neither way has been seen on real processes.

## How it showed

A shard whose tables are lost adopts new ones only once each cached record has a slot again. In two cases a record never got one, so the shard stayed without tables.

## The causes

- **Both of the record's buckets are full.** New keys may have filled them while it waited for room in the log, or its own slot was lost among full ones. It waited for larger tables, which waited for it.
- **The cache is dropped meanwhile,** as it is before lost slots are deleted. That takes a walk that finds a lost slot just before the tables are lost, and a mark that reaches the map after the restoring has begun.

## The fix

- A record that finds no place counts as lost with the tables. Its copies are recalled, and it leaves the cache.
- Lost slots are deleted only after the restoring has ended.

To keep the record in the first case, the new tables would have to be adopted without it. A move or a crash would then take away a key that had been read after `accept-loss` ended.

## The tests

Both are in `crates/node/src/steward/shard/restoring_tests.rs`, and fail without the fix.

## The cost

In the first case, `accept-loss` makes a key absent whose value a steward still had.

## A third wait, which was left as it is

The map forgets the time that has passed only once each shard has been seen with no upkeep under way (`upkeep/passed.rs`). Steady expiry could prevent that.
But the wait harms nobody unless that time is ahead of the clock, and then the time of expiry stands still, so no further key comes due.
Ids come due a second's worth at a time, and may be deleted at twice the rate of writes. Relocations stop between rounds. So those two can delay it, but leave gaps. This is an argument, and no test shows it.
