# One cut link between two stewards evicts one of them

Date: 2027-01-07

Found by a reader who compared the promises with those of 0.1.0.

## How it showed

Release 0.1.0 promised that one broken link between two nodes evicts neither. With the link between two of three stewards cut for 3 s, one is evicted.

## The cause

It came with [the group](../../design/placement/largest-group.md). In 0.1.0 each of the two refused the other's keys for as long as the cut lasted. Now one of them gives up its shards, so that a group serves every key,
and eviction is the only way in which it is made to.

## The fix

At first none was built. A hand-over alone leaves the writes in flight undecided, and one that fails would come on top of the wait, for which [two cuts in a row](overlapping-cuts-stall.md) leave no time.
A day later, [a relay](../../design/placement/relays.md) answered both.

## The tests

The scenario `one-cut-link`, and `one_cut_link_costs_no_caller_an_error_however_long_it_lasts` in the simulator.
