# A load succeeded although servers that it had used were dead

Date: 2027-01-08

Found by a tester of the operator's tools.

## How it showed

Two servers were added during a load, and both died before it ended. It printed "Loaded 60000 keys", and 10,000 to 18,000 rows then answered `DATALOSS`.

## The cause

So that a load can run in a cluster with an older loss, it ignored unreadable data as long as the servers that were up at its start still were. Rows also go to servers that are added or come back.

## The fix

A load fails if it ends while any data is lost or out of reach.

The first fix still let an older loss pass, if no more was lost than at the start. A tester of the fix accepted the old loss during a load and then caused a smaller one, which that count hid.

## The test

`a_load_fails_if_servers_that_were_added_meanwhile_die_with_data` in `crates/cli/tests/operations/backups.rs`, which failed without the fix, and `a_load_that_ends_while_a_loss_stands_fails`.
Its first version paused the old servers to steer the rows, which took 74 s and raced with repair.

## The cost

A load fails if it ends while data is lost or out of reach, even if that was so before it began and its own rows are safe.
