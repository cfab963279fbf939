# `EXEC` refused two `HTTL`s or `HSCAN`s of a long hash

Date: 2027-01-10

Found by an independent test of the Redis port.

## How it showed

A transaction with two `HTTL`s of a field of 700 KB, or two `HSCAN`s that matched one short field, was refused for returning over 1.25 MiB.

## The cause

The steward returned the values, and the port then dropped them.

## The fix

The steward returns only the times, or the fields that match. The matcher moved to the format crate, and its work counts toward a list's time.

## The test

`a_transaction_is_charged_only_for_what_it_shows_of_large_values` in `crates/cli/tests/bursts.rs`.

## The cost, and what is left

The links between nodes have two more kinds of step.

A transaction that charges over 10,000 fields with ids is still refused, and the case `small_transactions_are_refused` shows it. Each field takes an id's entry, and a list's entries commit in one record, which must fit a segment beside the value.
The limits on commands and bytes allow for over 10 MiB of entries, so a higher bound would not do. It needs a commit of several records, which was not tried. The error now names this limit.
