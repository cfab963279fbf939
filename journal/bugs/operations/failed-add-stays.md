# An `add` that failed stayed in force

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

`hotshard add` of a wrong address exited with 1, and `status` showed no trace of it. A new cluster then never formed, as it waited for "3 of 4" servers. A formed one later claimed
another cluster's server that started at that address.

## The cause

The address went into the log before anything had answered there, and nothing took it out.

## The fix

The leader probes a wanted address from its own memory, and forgets it 500 ms after the last request. The address enters the log in the same command as the server that answered there.

A tester of this fix added a server within those last 500 ms, after the command had said that it failed. The command now waits that time out, and looks at `status` for its verdict.

## What lost

Taking the address out again when the command fails would not cover a command that is killed.

## The test

`operators::an_add_that_failed_leaves_nothing_behind` in `crates/control/tests/cluster`, which fails without the fix.

## The cost

An `add` of a server that is still taking its region now really fails, and has to be run again once the server listens.
