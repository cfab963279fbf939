# `restore --replace` with the better ledger stored nothing

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

After a power cut an old ledger was restored with `--stale`, and then the good one with `--replace`, as the manual advises. That succeeded with "Restored 0 keys". 50 of 50 spends and deletes stayed undone, and no copy of the good values was left.

## The cause

The good ledger was running, and folded the other's values over its rows. `--replace` looked for the earlier ones in the feed, which lacks what a scan has found and what has passed the retention, and skipped the keys that it did not find there.

## The fix

Once a ledger finds another folder's run in the map, each row that changes keeps what it held before the era, until the next loss. `--replace` goes back to that.
The ledger also notes whether its values were out of date then, or came to be so. Its next scan would hide that, so `--replace` then needs `--stale`.

A backup had the identity of its folder, so its restore could not be replaced either. A run now names the folder by that and by the inode and the time of birth of `feed.db`.

A copy of `values.db` at that moment was weighed. It would miss the changes from before the loss that a ledger which is catching up has yet to read.

## What the first fix broke

An independent test of commit 6c494ecd found that `--replace` now deleted every key that had had no row. That hit all keys of a ledger that had joined a new cluster empty, those of a new prefix, and those that clients had made.
It also rolled keys back after another's restore that had stored nothing. Now only values from before the era are kept, only the other's keys go back, and only a key that a restore made is deleted.
In a cluster's first era, a folder that brought no values needs `--stale`, and so does one whose prefixes have changed. `a_ledger_that_brought_nothing_to_a_new_cluster_replaces_nothing` tests the first.

A further test found that the new name made a folder that was moved to another disk a rival of its own restore. `restore` then advised `--replace`, which undid every spend since the loss, in 2 of 2 runs.
A ledger now stores the ids of the runs that it has seen under its name, and those stay its own. `a_folder_that_has_moved_takes_its_own_restore_for_no_rivals` tests that.
A folder that is moved before its ledger has seen the run still counts as a copy, since nothing tells it from one. `a_folder_that_moves_before_it_has_seen_its_restore_knows_it_too` is expected to fail.

## Still open

`--replace` goes back to the loss, so it also undoes a `SET` or a `DEL` from between the loss and the other's restore. It did so before, for keys whose changes were in the feed. The map does not say when a run began. `replacing_anothers_restore_undoes_no_delete_from_before_that` is expected to fail.
A refusal was weighed, but the folder's rows cannot tell such a write from one after the other's restore, which `--replace` is meant to undo. So it would refuse wherever a client has written since the loss.
The cases in which it succeeded and left the other's values have [their own entry](replace-leaves-other-values.md).

## The test

`a_better_ledger_can_replace_anothers_restore_with_what_only_its_scan_had_found` and `a_ledger_can_replace_the_restore_of_its_own_backup` in `crates/cli/tests/operations/ledger/restoring.rs`, and `own_values_outlast_a_rivals_restore_however_they_are_folded` in `crates/ledger/src/tests/restoring.rs`.

## The cost

After a restore from one of two ledgers, the other's values take up to twice their room until the next loss, and include some that were deleted since. Every row is a byte longer.
A restore that was interrupted needs `--replace` if it goes on from a copy of the folder.
