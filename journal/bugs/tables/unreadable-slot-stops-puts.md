# One unreadable slot and an absent server stopped all puts (partly open)

Date: 2027-01-07

Found by testers of the fixes for [zeroed slots](zeroed-slots.md) and [two flipped bits](two-flips-stop-puts.md).

## How it showed

One slot turned to zeros, and the server with the shard's other table died and stayed down. Puts to all shards stopped as soon as the pool needed cleaning, though three servers were left. About 8% of two-bit flips ended the same way.

## The cause

A page of a table was taken in whole or not at all, and the cleaner must visit every page. Passing the slot over would not have been safe either: it may point into any victim, and the absent server may bring it back.

## The fix

- A slot that only a stale table can tell is *awaited* (`steward/shard/index.rs`). The index holds a stand-in for it, which is never written to a table. Its page loads, and its neighbours are read, written and moved. Only keys that may be its own get `TRYAGAIN`.
- The cleaner reads the victims for the record that it may point at (`steward/shard/unclaimed.rs`). That is one whose update fits the bucket, whose key no readable slot has, and that no later update of the same slot has outdone. Those segments are spared, and the rest are freed.
- The leader used to pass a spared segment over for good. It now does so only if that has a lost record, and otherwise tries it again after 5 s.
- The slot is judged again every 50 ms. When the server is back, the key has its value. When it is given up, the slot is lost, and `accept-loss` deletes it. `status` names the server meanwhile.

## What was weighed and dropped

- *Calling the slot lost once it holds up cleaning.* That is a few lines. But a server that was only paused would then cost an acknowledged write, which the promises rule out.
- *Rebuilding the slot from the updates.* A later delete may have been cleaned away, so its key could come back.
- *Sparing every record that fits the bucket* had been dropped before, since a hot key has one in every segment. The versions in the updates solve that. The last two are kept, since the last may not have been committed.
- *Going by tags, and not by keys.* The slot's record would be freed if a readable slot shared its tag.
- *Going by the updates' positions alone.* Those from before a change of size have others, and nothing says which they are.

## What went wrong on the way

At first a request was refused only if no other slot had its tag. The simulator's colliding keys then got `DATALOSS` in seeds 293 and 836. Now each reader and writer refuses once it has failed to find its own key.

In seed 761 a slot stayed awaited for good. Both tables had come to agree without its steward, and such buckets were not judged at all.

## The test

`a_slot_that_only_an_absent_server_has_costs_no_other_key_and_no_put` in `crates/cli/tests/operations/tables.rs` writes the pool over, and then either lets the server return or gives it up.
At first it passed with nothing spared, because the record lay in a segment that was kept for the stale table anyway.

## What it costs, and what it does not cover

- While a slot is awaited, its steward reads every victim whole, and a segment or two stay for it and for each deleted key of its bucket. Those are not repaired meanwhile.
- Its shard keeps the stale table. So it has one current table, cannot grow, and keeps 25 bytes of log for each change, which in the end can fill a pool.
- Beyond about 4,096 such slots in a shard, cleaning stops as before. With many fewer, a small pool may still have most of its segments spared.

The case `unreadable_table_stops_puts` shows what is left: with a whole table of zeros and its twin away, the other shard's puts stopped after 257 overwrites. That was [fixed later](../../design/log/cleaning-inventory.md).
