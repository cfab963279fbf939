# `status` stopped warning of a ledger once its changes were dropped

Date: 2027-01-10

Found by an independent test of the ledger, and by a check of a record of requests.

## How it showed

`status` warned that a ledger was away while the pool kept its changes. When the pool gave them up, the warning vanished, and nothing was listed.

## The cause

The warning went by the ledgers in the map, and dropping one takes it out of the map.

## The fix

The map remembers the prefixes of each dropped ledger, and `status` warns of it. That ends when it comes back, when a new ledger takes the same prefixes, or when its keys are given up.

## The test

`late_ledgers_share_keys_out_and_one_that_was_away_for_too_long_says_so` in `crates/cli/tests/operations/ledger.rs`.

## The cost

A retired ledger is warned of until `accept-loss --no-restore` gives its keys up.
