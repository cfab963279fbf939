# A new cluster made a ledger's keys from nothing

Date: 2027-01-09

Found by an independent test of the ledger.

## How it showed

In a new cluster with its ledger running, a refund of 70 before `restore` replaced a budget of 250,000. A repeated spend was refused, and kept that reply although the restored balance had its charge.

## The cause

Only `accept-loss` guarded keys, and only those of the ledgers that were in the map at that moment.

## The fix

A ledger that brings values from another cluster raises the guard as it joins, and so does `restore`. The ledger does not scan meanwhile, which would replace its last copies. The map remembers the prefixes of ledgers that it has dropped.
What was written before the cluster knew of any ledger cannot be judged, so `restore` refuses until the operator says which values are right. A restored id replaces another reply in the key's record.

## The test

`a_new_cluster_guards_the_keys_of_a_ledger_that_joins_it` and the test after it in `crates/cli/tests/operations/ledger/restoring.rs`.

## The cost

`restore` scans a new cluster once or twice. `hotshard up` in a folder with an old ledger now needs `restore` or `accept-loss --no-restore`.
A cluster that no ledger has joined still answers from nothing, and a refusal from that time stays if a busy key has moved it to a chunk.
