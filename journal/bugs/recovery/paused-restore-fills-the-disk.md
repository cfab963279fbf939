# A paused `restore` filled a running ledger's disk

Date: 2027-01-10

Found by a review of the [same fix for `tail`](../files/paused-tail-fills-the-disk.md).

## How it showed

The log of `values.db` grew with every fold for as long as a `restore` stood still.

## The cause

`restore` needs one snapshot of all the values, and SQLite cannot reuse its log while that is open.

## The fix

`restore` reads the feed with no lock, as `tail` does. That would never end for large values that keep changing, so there it keeps its lock, and the ledger stops folding instead. The changes then wait in the feed, within its limit.
If the feed is full, and no restore has stored anything for 10 s, the ledger replaces the log's index and so is rid of the lock. The restore then fails at a checksum, says why, and can be run again.

## The test

`ledger::a_paused_restore_does_not_fill_the_disk`.

## The cost

Folds and scans wait during a long restore. The feed can pass its limit by what comes in 10 s, or for as long as a restore keeps storing.
