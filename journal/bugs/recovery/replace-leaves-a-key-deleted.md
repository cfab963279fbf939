# `restore --replace --stale` succeeded without a key that another's restore had deleted

Date: 2027-01-10

Found by an independent test of [an earlier fix](replace-leaves-other-values.md).

## How it showed

In a new cluster, a ledger's folder was restored before the ledger started. Another folder's `--replace` then deleted a budget that it had never known.
The first folder's `--replace --stale` succeeded, and that budget stayed absent with no word of it, in 3 of 3 runs.

## The cause

The first ledger's scan had overwritten its own value, and its feed lacked its own restore. The check for such keys counted only those to which a restore had given a value, so a restore's delete passed for a client's.

## The fix

A restore's delete counts too, if this folder has made a restore and the ledger was not sure of its values when it found the other's. `--replace` is then refused, and changes nothing.
Counting every such delete was weighed. That would also refuse for a key that a client made after the loss, which is rightly absent.

## The test

`a_ledger_that_joins_after_its_own_restore_leaves_no_key_deleted_by_anothers` in `crates/cli/tests/operations/ledger/restoring.rs`.

## The cost

Such a ledger also refuses if the deleted key was only a client's. The operator then needs a backup of the folder.
