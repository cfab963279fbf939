# No metric showed that keys waited for a restore

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

After `accept-loss`, 1,000 of 1,000 spends got `DATALOSS` until `restore` was run. No series that an alert uses moved. Only a warning in `status` told.

## The cause

The count of guarded prefixes was in `status` alone, and the series of loss fall to zero once the loss is accepted.

## The fix

The leader exports `hotshard_cluster_unrestored_prefixes`, and `HotshardKeysAwaitRestore` is critical while it is above zero.
At first `healthy` and `/health` were left alone, so `status --check` passed while every budget refused spends. The wait is now a problem in `status`, and fails the coordinators' `/health`.
Their `/ready` and the nodes' pages are unchanged, since the nodes serve all other keys and a restore needs both.

`hotshard_ledger_scanning` was held at 0 while keys waited, even if `restore` refused the values as out of date. It now goes by the same fact as `restore`, from the ledger's start.

## The test

`a_metric_shows_that_keys_wait_for_a_restore`, `a_cluster_is_not_healthy_while_keys_wait_for_a_restore` and `a_ledger_that_was_behind_restores_nothing_unless_it_is_told_to` in `crates/cli/tests/operations/ledger/restoring.rs`, and a case in `packaging/prometheus/alerts.test.yml`.

## The cost

The alert also fires during a planned restore. A script must not wait for `healthy` between `accept-loss` and `restore`.
