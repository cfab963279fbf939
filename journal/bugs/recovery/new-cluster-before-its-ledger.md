# A new cluster makes a ledger's keys from nothing (open)

Date: 2027-01-10

Found by an independent test of the ledger.

## How it shows

A client that tops a budget up before the ledger has joined a new cluster is told that it now has just that amount. `restore` then refuses until it is given `--replace` or `--keep-live`.

## The cause

Only a ledger or its folder knows which prefixes have a past. Until one of them comes, the cluster is just like one that never had a ledger, which must take that write.
So a fix needs a new setting that names the prefixes to the coordinators. None was tried.

## The test

`tools/known-issues/cases/new_cluster_makes_a_budget_anew.py`, which is expected to fail.
