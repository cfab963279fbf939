# A batch's allowance counted ids, so small budgets were put off

Date: 2027-01-10

Found by an independent test of the library.

## How it showed

Ten budgets of 6 bytes did not fit `Lookups::allow(2048)` once each had had 20 `spend_once`.

## The cause

Room was set aside for a whole record before it was read, and a record ends with its ids.

## The fix

A record whose slot does not show that it has no ids is charged beforehand only for what cannot be ids. Its value is measured when it comes.

## The test

`an_allowance_counts_values_and_not_their_ids` in `crates/cli/tests/operations/library/batches.rs`.

## The cost

Such a record of up to about 290 KB is read even if its value is then put off, and so may be read twice.
