# Two flipped bits and a dead server stopped all puts

> Replaced by [checked-cells](../../design/tables/checked-cells.md): only one flipped bit is put right now, and a cell with more is awaited.

Date: 2027-01-07

Found by a tester of the fix for damaged slots.

## How it showed

Two bits flipped in one slot, and the server with the other table died. Puts to all shards then stopped in a pool that was 5% live, and `accept-loss --give-up-down-servers` said that nothing was lost. One flipped bit did no harm.

## The cause

The check in each slot brought it. A slot that cannot be read may point into any segment, so no round of cleaning can end, and no rebuild can load its shard. Two flipped bits could be noticed but not put right.

## The fix

Exactly 64 pairs of bits explain any syndrome of two flips. The judge now asks the records about each such *reading* that fits the bucket (`steward/shard/judge.rs`). It takes the result if all readings that are borne out
say the same apart from the version, and it takes the highest version, since one that is too high only skips some. The slot is then mended, and cleaning and repair go on.

That made a new way to be wrong. Replay and catch-up leave a slot that they cannot read, because it may be newer than their change. That was safe only while nobody could correct it, for its old record would bear the old content out.
So they now overwrite it with a cell that has no reading.

## What was tried and dropped

- *The first version changed nothing.* Most readings point at no record, and a reading counted as refuted only when both replicas of that place had said so, one of which was on the dead server. While another table may come back, one replica's word is now enough if the other is down.
- *Sparing only the segments that were there when the slot was found.* The cleaner is usually the one to find it, and by then that is the whole pool.
- *Searching the victims for records that the slot might own.* Deletes are cleaned away, and a hot key has a dead record in every segment, so too much would be spared. After a page of zeros, all would be.
- *Readings for three flips or a changed byte.* A replay takes most of those for one flip, and may pass over them. They would also cost about a thousand reads of records for each slot.

## Tests

`two_flipped_bits_are_put_right_in_the_only_table_within_reach` in `crates/cli/tests/operations/tables.rs`, and a property of the readings in `cell.rs`.
The test of a slot that is ruined in both tables now flips 24 bits, since it got its key back with two.

## What it costs, and what it does not cover

A slot with two flips costs a few dozen reads of records, once.

Two flips stay unreadable if the readings disagree, or if one of them has a version past 2^33. A tester measured that at 8% of random pairs, those within the version and the check.
Dropping such a reading would be wrong for a slot that has really changed that often, which a hot counter does in days. Such slots, and those with worse damage, [wait for the other table without stopping puts](unreadable-slot-stops-puts.md).
