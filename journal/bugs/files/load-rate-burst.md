# `load --rate` made up for a stall in one burst

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

With `--rate 2000`, a pipe that was silent for 8 s was followed by over 16,000 keys in one second.

## The cause

The pace was the total of rows over the time since the start, so any stall became credit without a bound.

## The fix

The pace is kept as the time at which the next rows are due, and that never lags the present by more than 20 ms. The tester's case now peaks at 1,961 keys in a second.

## The test

`backups::a_load_does_not_make_up_for_a_stall_beyond_its_rate` in `crates/cli/tests/operations`. Without the fix, two seconds' worth of rows took 62 ms.

## The cost

A load that was stalled ends later by as much.
