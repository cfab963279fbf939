# `DATALOSS` from damage left `/health` at 200

Date: 2027-01-09

An independent test of alerts found it, and a review of the code named its cause.

## How it showed

A record was damaged in both replicas. Its key answered `DATALOSS`, but every `/health` answered 200, and no critical alert fired.

## The cause

Five places each had their own list of what counts as lost or at risk. The one behind `unreadable`, which the alert and a coordinator's health use, had no damage at all, and nor had the node's.

## The fix

`map/src/harm.rs` now ranks every row and, in an exhaustive match, every mark. Health, `unreadable`, `lost`, eras, a server's `/ready` and the count of `accept-loss` go by that.

## The test

`a_record_with_no_good_replica_is_lost_until_that_is_accepted` in `crates/cli/tests/operations/damage.rs` now checks the health, both counts and the era.

## What it costs

A status goes over all segments, at most 20 times a second. One damaged record fails every node's `/health` and `/ready` until `accept-loss`, as a lost segment does, and so does a last table of an earlier release.
