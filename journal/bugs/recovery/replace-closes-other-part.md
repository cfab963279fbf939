# `restore --replace` of one part closed the other part's live keys

Date: 2027-01-09

Found by an independent test of `restore`.

## How it showed

In a healthy cluster with ledgers for parts 1/2 and 2/2, the first was restored with `--replace`. Then 105 of 200 budgets answered `DATALOSS` to spends, and went on doing so.

## The cause

The beginning of a run guarded its whole prefixes, and that guard ends only when all parts are restored.

## The fix

A run guards its own keys. It guards whole prefixes only if it brings another cluster's values without `--replace`, or if the map knows of no ledger for them.

## The test

`replacing_one_part_leaves_the_other_open` in `crates/cli/tests/operations/ledger/restoring.rs`.

## The cost

None.
