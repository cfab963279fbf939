# With a ledger's folder lost, `load` leaves its keys for a restore (open)

Date: 2027-01-10

Found by an independent test of [an earlier fix](load-after-a-loss-that-mended-itself.md).

## How it shows

The pool and a ledger's folder are lost. The operator runs `accept-loss --no-restore`, and loads a dump with `--if-absent`. That succeeds with none of 100 budgets, in 3 of 3 runs. Release 0.4.0 loads them all.

## The cause

`--no-restore` ends the wait for a restore, but leaves the ledger's row in the map. `status` therefore still gives its prefixes as restorable, and `load` leaves them out.

## The fix

None was tried. The map does not say that a ledger was given up, so `load` cannot tell it from one that is away. A fix must change the coordinators' state machine, and there was no time left to test that.

The manual's steps now name `--ledger-keys`, and so end with the keys loaded. The note of `load`, which advised a restore that cannot be made, says when to use that flag.
The file of disputed values that `accept-loss` saves counts as a dump, so its note and the manual name the flag too.

## The test

`the_keys_of_a_ledger_that_was_given_up_are_loaded_from_an_earlier_dump` in `crates/cli/tests/operations/ledger/loading.rs` is expected to fail. `the_keys_of_a_ledger_whose_folder_is_lost_are_loaded_when_asked_for` there follows the manual.
