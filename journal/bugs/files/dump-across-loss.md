# A dump that spanned an accepted loss succeeded

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

A dump of 500,000 keys was held up while the pool restarted and `accept-loss` ran. It exited with 0, and replaced the good backup with about 5% of the keys.

## The cause

A dump learnt of a loss only from a page that failed. Once a loss is accepted the keys are plainly absent, so no page fails. Nothing in the cluster
remembered that anything had been given up.

## The fix

The map now has `last_forfeit`, which moves when a round that deletes lost records begins or ends, and when lost tables are replaced. `status` turns that
into an *era*: a hash of it and the cluster's id, or nothing while data is lost or being given up. A dump asks the leader for the era before its first page and
after its last, and writes its end mark only if the two agree. So a dump into a pipe is left visibly cut short too.

`load` had the same hole, since rows that it had stored could be lost and given up before it reported success. It makes the same check.

A tester of this fix found two ways past the check of `load`: a second loss while a first was not yet accepted, when there is no era at either end, and a power cut just before the last row,
which `status` had yet to show. So a load now also waits until every server has answered a new probe, and fails if one that it began with is gone and any data is unreadable.

## What lost

| Option | Outcome |
|---|---|
| Count the accepted losses | Not built. A dump that begins and ends inside one long round of deleting would see the same count twice. |
| Read the mark from the dump's own nodes | Not built. A steward can act on a map that the dump's node has yet to get. |

## The test

`backups::a_dump_that_spans_an_accepted_loss_fails` and `backups::a_load_that_spans_an_accepted_loss_fails` in `crates/cli/tests/operations`. Without the fix
the first reported 12,609 of 100,000 keys as dumped. The first attempt to see them fail took the fix of `accept-loss` out as well, and they then failed in
their set-up, which showed nothing. They were run again with only this fix out.

## The cost

Two calls to the coordinators for each dump and load, and up to 200 ms at the end of a load for the probes. A dump now also fails if data is lost just after its last page, though it would have been whole.
The map has a new field, which is part of why a coordinator's folder is at format 1.4.
