# An empty ledger in a new cluster reused numbers, and stayed stale

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

Its blocks began at 0, so the old ledger's consumers skipped them all. If another ledger had brought older values first, it never scanned, and `restore` refused it at the next loss.

## The cause

Numbers leapt only at a gap, and a ledger that begins with its cluster has none. It kept the doubt that every new folder has, though it needs no scan that would end that.

## The fix

Numbers leap at every beginning, and such a ledger is not in doubt. That doubt had also kept `restore` from ending the wait for the older values with an empty folder, though only if the ledger had joined second. `restore` now refuses that by itself.

## The test

`restoring::a_ledger_that_began_with_the_new_cluster_restores_nothing_and_reuses_no_number`, and `an_empty_folder_lacks_nothing_of_a_new_cluster_that_waits_for_anothers_values` in `crates/ledger`.

## The cost

No feed begins at block 0 any more.
