# A load succeeded although servers that it had used were dead

Date: 2027-01-08

Found by a tester of the operator's tools.

## How it showed

Two servers were added during a load, and both died before it ended. It printed "Loaded 60000 keys", and 10,000 to 18,000 rows then answered `DATALOSS`.

## The cause

So that a load can run in a cluster with an older loss, it ignored unreadable data as long as the servers that were up at its start still were. Rows also go to servers that are added or come back.

## The fix

Unreadable data is ignored only if all of it is lost for good, and no more is lost than at the start. Comparing only the counts of unreadable data lost, since two servers can return, take rows and die again.

## The test

`a_load_fails_if_servers_that_were_added_meanwhile_die_with_data` in `crates/cli/tests/operations/backups.rs`, which failed without the fix.
Its first version paused the old servers to steer the rows, which took 74 s and raced with repair.

## The cost

A load fails if it ends while data is out of reach, even if that was so before it began and its own rows are safe.
