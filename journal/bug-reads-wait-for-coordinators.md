# With one of two servers away, lookups wait for the coordinators (open)

Date: 2027-01-07

Found by a tester of the fix for frozen nodes.

## How it showed

With two memory servers, one paused, and the coordinators 30 ms away, lookups had a p50 of 35 ms and a p99 of 65 to 71 ms. In 0.2.0 the p99 is 0.4 ms. Three servers keep the promise of 10 ms.

## The cause

The [fix for frozen nodes](bug-frozen-node-stale-reads.md) brought it. With one server left the pool gives no proof of membership, so each lookup takes its proof from the coordinators.

## The fix

None yet.

## The test

`tools/known-issues/cases/reads_wait_for_coordinators.py` is expected to fail.

## The cost

None yet.
