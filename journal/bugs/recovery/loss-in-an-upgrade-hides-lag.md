# After a loss during an upgrade, `restore` took a stale ledger

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

The ledger was stopped 10 s before the nodes of 0.4.0, and the pool was lost before the new ones started. `restore` succeeded, and undid the spends of those seconds.

## The cause

0.4.0's map does not say which pages are over a second old, and no node can say so of a segment that is gone.

## The fix

The upgrade marks all of 0.4.0's listed segments as aged.

## The test

`the_pages_of_release_0_4_count_as_aged` in `crates/control`.

## The cost

After such a loss `restore` needs `--stale` even if the ledger had everything.
