# Stalled batches of large values kept healthy shards' large values from being read

Date: 2027-01-07

Found by a tester of the fixes for stalled shards.

## How it showed

A steward was killed, and 150 connections each sent one `MGET` of 60 values of 20 KB. Until the recovery, another client's `HS.MGET` of one healthy key of 20 KB got `TRYAGAIN`. Values of 8 KB were served.
One stalled `HS.MGET` of 120 MB likewise cost another large batch a quarter of its keys.

## The cause

[Setting stalled jobs aside](stalled-reads-fill-the-window.md) freed their place, but not their bytes. They kept their allowances in the port's budget, and their values in the node's bound on large reads.
Whatever a connection had read behind a stalled key stayed in the budget too. And jobs were set aside only when their number ran short, which a few large ones never cause.

## The fix

Every job that waits only for silent stewards is now set aside, and three things follow for a batch.

1. It gives the port what is left of its allowance. When its steward is back it borrows what it needs, or else those values are read in a later round.
2. Its values stop counting against the node's bound on large reads.
3. They count against a bound of 128 MiB instead. For a connection, all that waits for the batch counts, such as later results and the start of a reply.
   Past the bound, the batches that keep the most end at once, with the answers that they have.

The third happens only when the steward is out of reach: its link is closed, or it has been silent for 200 ms.

## What lost

All on paper. Refusing stalled batches whenever the budget is short would have failed most of those 150 `MGET`s, which are now answered after the recovery. Refusing after 30 ms of silence would fail long replies on any busy host.
Dropping a stalled batch's values, to read them again later, does nothing for a batch with a deadline or for the results behind it.

## The tests

`stalled_values_keep_no_large_read_waiting_and_past_a_bound_the_largest_batch_ends` and `a_stalled_batch_gives_back_its_allowance_and_ends_if_too_much_waits_behind_it` in `origin/stalled.rs`,
and `stalled_lookups_leave_their_allowances_to_other_clients` in the port's tests.

## The cost

While a steward is silent, a node may hold 128 MiB more. Past that, a large read gets `TRYAGAIN` for its stalled keys at once, where it could have waited for the recovery.
Each batch of the port counts one more reference.

## What is left

For the first 200 ms of a pause, stalled batches beyond the bound keep their room. Results that wait behind a stalled *write* have [no bound of their own](../redis/results-behind-stalled-writes.md).
