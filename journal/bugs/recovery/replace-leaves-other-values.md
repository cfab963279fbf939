# `restore --replace` succeeded and left other values

Date: 2027-01-10

Found by an independent test of [an earlier fix](replace-stores-nothing.md). A failure in CI then led to the finding that the first case depends on timing.

## How it showed

1. A ledger was restored, another's values replaced those, and `restore --replace` went back to the first. It succeeded, and a budget of 100 stayed at the other's 1000.
2. A ledger joined a new cluster after another's restore. Its `--replace` succeeded, and left a deleted key that the other had brought back.
3. With no loss at all, `--replace --stale` from a backup said "Restored 0 keys", and left the live values.

The test of the first case was expected to fail, and once in CI it did not fail in that way. CI's output was cut, so how it ended there is not known. It failed as expected in 88 of 88 runs on crowded cores, 36 of them with pauses of up to 0.3 s.
With the ledger paused for up to 1.5 s at a time, it passed in 11 of 16. With the fix and those pauses, 11 of 16 runs had the right values, and 5 were refused.

## The cause

A row keeps its value from before the loss only if the ledger knows of another folder's run when it folds the row's first change. The ledger's own restore is such a change.
A ledger that is slow folds that only after the other's run has begun, and so can go back. One that is on time has only its feed, which lacks what a scan has found. `--replace` took a key with no earlier value for a client's, and passed over it.

In the second case a scan had found the other's key, and a scan does not show who made a key. In the third, every row was of the present era, and no such row is stored.

## The fix

Before it begins, `--replace` goes back in memory and looks at the keys for which it has nothing. It refuses if the feed shows that a restore gave one of them a value.
It also refuses if the other's run has replaced a restore, this folder has made one, and the feed no longer reaches back to the loss. A key that only clients made still stays.

A ledger that finds another's run when it joins needs `--stale`, with which keys that it does not know are meant to stay.

With `--stale` and no other folder's run, `--replace` compares the rows of the present era with the cluster. It refuses if one differs, unless the row then changes, as it does under a running ledger.
Storing those rows was weighed, but the keys would keep the ids of spends that their values no longer show.

Keeping the earlier values through the ledger's own restore was weighed. That would double the values' room after every plain restore.

## The test

`a_ledger_that_has_folded_its_own_restore_refuses_to_replace_a_later_one`, `a_backup_replaces_the_live_keys_or_is_refused_although_nothing_was_lost` and `a_ledger_that_joins_after_anothers_restore_can_replace_it` in `crates/cli/tests/operations/ledger/restoring.rs`.
`a_ledger_that_was_restored_first_can_replace_a_later_restore` there leaves the order to chance, and takes the right values or a refusal that has changed nothing.
`a_key_counts_as_a_clients_only_while_the_feed_would_show_the_folders_own_restore` in `crates/ledger/src/tests/restoring.rs` tests the retention.

## The cost

A `--replace` over another's restore reads the folder once more. One key that cannot go back refuses all, and the operator then needs a backup of the folder.
Any other `--replace --stale` scans the cluster first, and takes 5 s to refuse.

## An independent check

It found the changed tests stricter, and each failed with its fix taken out. They accept any refusal, and none forces a `--replace` that succeeds.
One of 64 runs with pauses failed, since its ledger left the cluster. The ledger of another run, with another cluster, left within 12 ms of it. So both got a signal from outside, probably the `SIGHUP` for an orphaned group with a stopped member.

A later test found that the refusal of a backup also comes after a real loss, if one key has changed or a field has expired since the ledger stopped. Plain `--stale` then restores the lost keys, and the message now says so.
