# `restore --replace` with the better ledger stored nothing

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

After a power cut an old ledger was restored with `--stale`, and then the good one with `--replace`, as the manual advises. That succeeded with "Restored 0 keys". 50 of 50 spends and deletes stayed undone, and no copy of the good values was left.

## The cause

The good ledger was running, and folded the other's values over its rows. `--replace` looked for the earlier ones in the feed, which lacks what a scan has found and what has passed the retention, and skipped the keys that it did not find there.

## The fix

Once a ledger finds another folder's run in the map, each row that changes keeps what it held before, until the next loss. `--replace` goes back to that.
The ledger also notes whether its values were out of date then, or came to be so. Its next scan would hide that, so `--replace` then needs `--stale`.

A backup had the identity of its folder, so its restore could not be replaced either. A run now names the folder by that and by the inode and the time of birth of `feed.db`.

A copy of `values.db` at that moment was weighed. It would miss the changes from before the loss that a ledger which is catching up has yet to read.

## The test

`a_better_ledger_can_replace_anothers_restore_with_what_only_its_scan_had_found` and `a_ledger_can_replace_the_restore_of_its_own_backup` in `crates/cli/tests/operations/ledger/restoring.rs`, and `own_values_outlast_a_rivals_restore_however_they_are_folded` in `crates/ledger/src/tests/restoring.rs`.

## The cost

After a restore from one of two ledgers, the other's values take up to twice their room until the next loss, and include some that were deleted since. Every row is a byte longer.
A restore that was interrupted needs `--replace` if it goes on from a copy of the folder.
