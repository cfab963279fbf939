# `accept-loss` serves a damaged last table or log of an earlier release

Date: 2027-01-09

The author of [the conversion](../../design/tables/converting-tables.md#never-one-alone) knew of it, and an independent check of the promises counted it as a bug.

## How it shows

A spend of 0.2.0 is only in a killed node's log. It is wiped on one server, and the other server restarts. After the upgrade the key answers `DATALOSS`, and after `accept-loss` a balance of 900 reads as 1000.
A last table of 0.3.0 or earlier whose slot leads to an older record does the same.

## Why it is open

Those logs have no footer. The test makes its damage by putting back the bytes from before the spend, so the pool is exactly one in which nothing was spent and nothing was damaged. No reader can tell the two apart.

The only rule that never gives the 1000 makes all keys of such shards absent. That would turn one lost server in an upgrade into the loss of most keys, to guard against that loss together with damage. So no code was written for it.
An operator who would rather have the known values loads the dump with which the upgrade began.

## The test

`an_accepted_log_without_footers_gives_no_older_balance` in `crates/cli/tests/operations/upgrade/old_tables.rs` is expected to fail. The test beside it used to assert the 1000, and now asks only that the key is kept.

## A doubled slot

An independent test of upgrades found a case that could be fixed, and has not been tried yet. If damage has copied a cell within such a table, both copies are converted, and a write changes only the first.
A delete after the acceptance then brings the old value back. `a_doubled_slot_in_an_accepted_table_undoes_no_later_delete` shows it, and is expected to fail.
