# A lone table of an earlier release served an old value

> Replaced by [converting-tables](../../design/tables/converting-tables.md): a former table is no longer believed alone.

Date: 2027-01-08

Found by a tester of the fixes for upgrades.

## How it showed

A budget was spent under 0.2.0, and one bit of its slot was flipped in one table, chosen so that it led to an older record of the key. The other table's server was paused across the upgrade. The old value was read, and a spend made it final, in 3 runs of 3. Release 0.2.0 does the same.

## The cause

Slots of the earlier releases have no check. [Refusing every key](zeros-in-an-upgrade.md) of such a table had closed this, at the price of an outage. [Serving the keys whose records check out](upgrade-refuses-keys-that-exist.md) opened it again, since an older record of a key is as sound as its last.

## The fix

That change is undone. While the other table may return, the steward takes in no bucket that has old slots (`needs_stale_table` in `steward/shard/fetch.rs`).

## What was weighed and dropped

*Believing a slot if the trailer of its record's batch names it, with the same version.* It was not built, because a trailer shows only that a slot once had that content.

- If the batches between two writes of a key add up to a power of two, one flip in the offset and one in the version can give a true earlier slot.
- A version is not unique to a record. A batch that never committed shares its version with the successor's next change, and a key that is deleted and put again goes on from its new place's version.
- Comparing the position too would refuse every key that was written before its table last grew.
- Old batches have no stamp, so each slot of a bucket would take a search of its segment.

*Refusing a slot only if a slot one bit away also leads to a record of its key.* That takes 43 reads for each slot, and misses two flips. It also misses a flipped version, with which later writes could lose to the other table.

## The test

`one_old_table_gives_no_older_value_and_loses_no_key_while_the_other_is_away` in `crates/cli/tests/operations/upgrade.rs`. Without the fix it reads an older value.
It replaces a test that required the keys of such a table to be served, and keeps that test's wiped slots and its other checks.

## The cost

[The outage](upgrade-refuses-keys-that-exist.md) again covers keys that exist.

## What stays open

If the other server loses its memory or is removed before the upgrade has ended, the last table is believed, and the same flip gives the old value. The case `last_old_table_serves_old_value` shows that, and is expected to fail. No fix was built:

- Nothing is left to wait for, so to refuse is to call the whole shard lost. One lost server would then destroy confirmed data, with no damage at all.
- A check of trailers would catch most single flips. But a slot that failed it could only be called lost, so any mistake in it would destroy data too. It could never notice a wiped slot.
