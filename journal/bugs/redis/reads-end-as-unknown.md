# A transaction that only read could end as `UNKNOWN`

Date: 2027-01-10

Found by a review of the port.

## How it showed

`MULTI`, `GET`, `TTL`, `EXEC` answered `UNKNOWN` when its steward failed, though it could have changed nothing. So did the library's lists of reads, and a lookup or a scan that had asked the steward about an expired key.

## The cause

These reads travel as writes, and only a single pipelined read had its error translated.

## The fix

`Error::of_read` turns `Unknown` into `TryAgain`, wherever a request that only reads ends.

## The tests

`a_transaction_that_only_reads_is_never_unknown`, and `a_panic_on_the_nodes_thread_fails_every_request` for the library. Lookups and scans have no test of their own.

## The cost

None.
