# A delete of an awaited key was dropped if its table was full

Date: 2027-01-09

Found by an independent test of `restore`.

## How it showed

In a new cluster with 4 shards, 300,000 keys were deleted before `restore`. It brought 2,394 of them back.

## The cause

A delete could begin with no slot, since that of an absent key used to change nothing. Under a guard it leaves a tombstone. With no slot for that, the steward replied and logged nothing.

## The fix

A guarded delete waits for a slot like a put. And whatever write changes a key that has no slot is undone and turned away, so no reply can stand for a change that was not logged. The path of blind writes finds its slot first, and that of unlogged reads takes no delete.

## The test

`deletes_of_awaited_keys_stand_although_their_table_has_to_grow` in `crates/cli/tests/operations/ledger/restoring.rs`.

## The cost

Such a delete gets `TRYAGAIN` while its table cannot grow.
