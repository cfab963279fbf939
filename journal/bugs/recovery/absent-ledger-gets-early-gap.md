# An absent ledger got a gap although the pool had room

Date: 2027-01-09

Found by an independent test of the ledger.

## How it showed

Beside 892 MiB of other writes, a ledger lost all 3,900 spends of 35 s, where the pool should keep 750,000. It also lost its changes when two servers were lost in turn, each after repair had ended.

## The cause

Room is counted in whole segments, and other streams filled those that had pages. Repair left out the segments that only a ledger needs.

## The fix

Other streams take the feed's segment last, and the feed claims one as soon as it has none. Retained segments get twins while the pool has ample room, and count in `under_replicated` until then.

## The test

The last two tests in `tools/sim/tests/simulate/feed.rs`.

## The cost

A repair may copy up to an eighth of the pool more.
