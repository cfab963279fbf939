# A ledger that joined during the load of an old dump lost its values

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

In a new cluster, a ledger joined while an old dump was being loaded. `load` and `restore --replace` succeeded, and 197 of 200 budgets had the dump's values. The ledger had overwritten its own.
If the load ended first and only expiry times had changed since the dump, `restore` kept the old times and did not complain.

## The cause

`load` asked once, at its start, which keys to leave out. A guarded key takes a plain put, and its ledger takes that for news. The check for other values compared only their bytes.

## What was not enough

At first `load` only looked at the map every 10 ms, and stopped. The rows that were under way still made 8 of 200 budgets wrong.

## The fix

`load` sends a row from before the present era with a condition of its own, which a guarded key refuses. It still watches the map, so that it does not go on after the restore has ended.
The check for other values covers the kind and the expiry time.

## The test

`a_ledger_that_joins_during_the_load_of_an_old_dump_keeps_its_values` and `a_new_cluster_that_has_another_expiry_time_has_another_value` in `crates/cli/tests/operations/ledger/restoring.rs`.

## A paused load

A further test paused the load until the ledger had joined and been restored. The rows that it had queued were then stored, since no key was guarded any more: 56 to 86 of 3,000, in 4 of 4 runs.
The case `paused_load_passes_a_restore` shows it. With `--if-absent`, erased keys come back in the same way: 61 to 83 of 3,000, in 6 of 6 runs.

9bc5900d has each old row name the map's version at the start of the load, and a steward refuses it if any key has come to wait for a restore since.
The case then held in 6 of 6 runs, against 1 of 6 before, and so did its form with `--if-absent`. The 84 tests of the ledger, `load` and `dump` passed.
It was undone, since it changes the wire format and the stewards' fastest path for writes, and there was no time for the simulator, the fault scenarios or a measurement. It also misses hashes that are loaded with `--merge`, whose writes have no condition.

It is back in 0.6.0. A merged hash is now a list with a step that names the same version. Other rows keep the condition, since a list would take them off the stewards' fastest path.
We also weighed a check in the load's own process. That would see a stale map just after the pause, which is when it matters.
`an_old_row_is_refused_although_the_restore_that_began_after_its_load_has_ended` in `crates/cli/tests/operations/ledger/loading.rs` sends each kind of write with no race, and the case is listed as fixed.

## The cost

Such a load must be run again. `Condition` has one more variant, which is hidden from the library's documentation.
