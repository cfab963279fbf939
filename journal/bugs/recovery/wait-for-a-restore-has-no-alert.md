# No metric showed that keys waited for a restore

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

After `accept-loss`, 1,000 of 1,000 spends got `DATALOSS` until `restore` was run. No series that an alert uses moved. Only a warning in `status` told.

## The cause

The count of guarded prefixes was in `status` alone, and the series of loss fall to zero once the loss is accepted.

## The fix

The leader exports `hotshard_cluster_unrestored_prefixes`, and `HotshardKeysAwaitRestore` is critical while it is above zero.
`healthy` and `/health` are unchanged, since scripts wait for them between `accept-loss` and `restore`, and all other keys are served.

## The test

`a_metric_shows_that_keys_wait_for_a_restore` in `crates/cli/tests/operations/ledger/restoring.rs`, and a case in `packaging/prometheus/alerts.test.yml`.

## The cost

The alert also fires during a planned restore.
