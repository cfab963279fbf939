# `restore` refused a ledger that had missed nothing

Date: 2027-01-10

Found as the cost of [an earlier fix](departed-steward-hides-lag.md).

## How it showed

A ledger was away while a node left, and that node's segments were then lost. `restore` needed `--stale`.

## The cause

Nothing said how many pages the node had written, so any of its segments could have had unread ones.

## The fix

If a node has no shards at its end, its last move has that count. A node that is killed has none, and that case is open.

## The test

`last_changes::a_ledger_that_was_away_only_while_nodes_left_is_not_behind`. The same with killed nodes is an expected failure beside it.

## The cost

None.
