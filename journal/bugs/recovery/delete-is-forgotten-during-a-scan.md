# A key that was deleted during a ledger's scan came back at a restore

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

With `--retention 1s` and a scan of 4 to 8 s, 98 of 750 budgets that were deleted during the scan were back after a later power cut and `restore`.

## The cause

A scan holds what it finds for a while, and then stores it for each key of which the feed has said nothing since the gap. The row of a delete was forgotten meanwhile, since it had passed the retention.

## The fix

While a scan is under way, no row from after its gap is forgotten.

## The test

`a_delete_outlasts_the_retention_while_a_scan_may_have_found_its_key` in `crates/ledger/src/tests/restoring.rs`.

## The cost

Such rows stay until the first purge after the scan.
