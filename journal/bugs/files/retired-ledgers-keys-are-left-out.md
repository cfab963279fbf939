# `load` leaves out the keys of a retired ledger (open)

Date: 2027-01-10

Found by an independent test of [the fix that caused it](load-after-a-loss-that-mended-itself.md).

## How it shows

A ledger is retired as the manual says. Clients later make 100 keys with its prefix, which are dumped, deleted and loaded.
With `--if-absent` the load succeeds with none of them and a note, in 3 of 3 runs. Without it the load fails. `status` also still warns of the ledger.

## The cause

The ledger's row [stays in the map](lost-folder-loads-no-budgets.md), and `load` now leaves a ledger's keys out of a dump of the present era too.

## The fix

None was tried, since it must change the coordinators' state machine and there was no time left to test that. `--ledger-keys` loads the keys, and the manual says so.
The earlier fix stays. Without it, a load silently brings erased keys back, while this one says what it has left out and how to load it.

## The test

`a_key_that_was_made_after_its_ledger_was_retired_is_loaded` in `crates/cli/tests/operations/ledger/loading.rs` is expected to fail.
