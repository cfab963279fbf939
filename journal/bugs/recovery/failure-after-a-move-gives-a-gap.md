# A node that failed just after a move gave every ledger a gap

Date: 2027-01-10

Found by a tester.

## How it showed

A node lost the pool while it handed its shards on. Every ledger stood still for 15 s, logged "a page is on no memory server within reach", and started over.
The feed then lacked all nodes' changes of that time: over 20,000 acknowledged increments, in 2 of 12 rounds.

## The cause

A move's border counted all pages that the steward had begun, including those that were not committed. Those have notes only for its other shards.
If one never reached the pool, ledgers waited for it all the same.

## The fix

The border counts only committed pages (`Log::surely_fed`). They have all notes of the shard, since it moves only once its records are committed, and a page comes before its records.

The ledger could instead lower a move's count to that of the log's end. But that is only a lower bound, so a ledger could then pass over a real page in silence.

A steward that still runs 0.4.0 counts as before.

## The test

`reshape::tests::a_move_counts_no_page_that_may_never_reach_the_pool`.

## The cost

A steward keeps 32 bytes for each page that is not committed. No format changes.
