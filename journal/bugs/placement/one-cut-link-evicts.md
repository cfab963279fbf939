# One cut link between two stewards evicts one of them (open)

Date: 2027-01-07

Found by a reader who compared the promises with those of 0.1.0.

## How it showed

Release 0.1.0 promised that one broken link between two nodes evicts neither. With the link between two of three stewards cut for 3 s, one is evicted.

## The cause

It came with [the group](../../design/placement/largest-group.md). In 0.1.0 each of the two refused the other's keys for as long as the cut lasted. Now one of them gives up its shards, so that a group serves every key,
and eviction is the only way in which it is made to.

## The fix

None was built. The steward could be asked to hand its shards over, as it does when it stops, and be evicted only if it does not. But its writes in flight to the other node must still be decided, which only a recovery does.
A hand-over that fails would also come on top of the wait, and [two cuts in a row](overlapping-cuts-stall.md) leave no time for that.

## The test

The case `one_cut_link_evicts` is expected to fail.

## The cost

None yet.
