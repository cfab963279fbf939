# Zeros in an old table made keys absent during an upgrade

Date: 2027-01-07

Found by the engineer who fixed [zeros in a new cluster's tables](zeros-before-the-walk-ends.md), by reading the code.

## How it showed

One table of a pool of release 0.1.0 or 0.2.0 was wiped, and the other's server was paused while the new release started. The keys read as absent. A rebuild could then drop the good table.

## The cause

In those releases an unused slot is all zeros, and no slot has a check. The steward compared both tables if it could, but believed one alone while the other was stale.

## The fix

While a stale table may return, the steward takes in no bucket that still has slots of the older format (`needs_stale_table` in `steward/shard/fetch.rs`). Its keys answer `TRYAGAIN` until the server is back, has restarted or is removed.
`status` is not healthy until all tables are upgraded, and says what to do about a server that is down.

## What was weighed and dropped

No fix can both serve from one old table and be right. Take a key that was deleted before its table grew, and whose delete has been cleaned away. It leaves the same bytes within reach as a live key whose slot was wiped.

- *Searching the logs for keys that have no slot.* It cannot tell those two apart, and each steward would read the whole pool before it served.
- *Judging by how full the buckets around are.* That notices a wiped page in a dense table, and misses single slots and sparse tables.

## The test

`zeros_in_an_old_table_make_no_key_absent_while_the_other_is_away` in `crates/cli/tests/operations/upgrade.rs`, against both releases.
At first it passed without the fix, because it killed the old nodes, and the replay of their logs filled the wiped slots again.

## What it costs, and what it does not cover

[An attempt](upgrade-refuses-keys-that-exist.md) to serve the keys that exist was undone.

Availability, with no damage at all. If a memory server goes down before the upgrade's walk has ended, its shards refuse the keys whose buckets are neither upgraded nor in memory, and no cleaning round can end.
That lasts until the server is back or an operator removes it. The walk does about 25 MB of a table a second and steward, and an owned shard is safe sooner, once it is loaded.

The simulator sees that cost, and has no excuse for it: about one seed in 3,500 with `--damage-tables` kills a server within the walk, and fails because a shard does not serve within 2 s.

Once the other table is gone for good, the last one is believed, as the earlier releases did. Damage in it cannot be noticed.
