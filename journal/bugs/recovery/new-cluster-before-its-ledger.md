# A new cluster makes a ledger's keys from nothing

Date: 2027-01-10

Found by an independent test of the ledger.

## How it shows

A client that tops a budget up before the ledger has joined a new cluster is told that it now has just that amount. `restore` then refuses until it is given `--replace` or `--keep-live`.

## The cause

Only a ledger or its folder knows which prefixes have a past. Until one of them comes, the cluster is just like one that never had a ledger, which must take that write.
So a fix needs a new setting that names the prefixes to the coordinators.

## The fix

Coordinators take `--ledger-prefix`. The entry that creates the cluster guards those keys, and `load` leaves them out of older dumps. The question was what ends the guard in a cluster that has no past.

| Option | Verdict |
|---|---|
| Only an operator | Safe, but every first start, and every `up --ledger`, would refuse spends until a command that is named `accept-loss`. |
| The first ledger that joins with an empty folder | The manual advises two ledgers so that one may lose its disk. That one would open the keys if it started first. |
| As many empty ledgers as `--ledgers` says | Chosen. The packaged configuration says 2. `accept-loss --no-restore` still ends the wait. |

The map needed no new field. A prefix that is guarded, and of which no folder is known to have values, can only be a named one.

## What is left

A cluster whose coordinators are not told the prefixes still cannot know them.

## The tests

`crates/cli/tests/operations/ledger/named.rs` has an early client, three kinds of `load`, and a ledger that has lost its folder. `tools/known-issues/cases/new_cluster_makes_a_budget_anew.py` now names the prefix, and is listed as fixed.
