# Keys that were given up under 0.4.0 came back at the next restore

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

Data was lost under 0.4.0 and not restored. After the upgrade and `accept-loss --no-restore`, a plain `restore` at the next loss brought the old budgets back.

## The cause

0.4.0's scan left the rows that it did not find as they were, and the new ledger saw no reason for another scan.

## The fix

A ledger that starts with such rows scans once more, which marks them as given up.

## The test

`keys_that_a_scan_of_an_earlier_release_did_not_find_call_for_another` in `crates/ledger`.

## The cost

A ledger that has ever scanned reads its values once more when it starts.
