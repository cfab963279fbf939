# Zeros in a new cluster's table made keys absent while the other server was away (open if the steward changes too)

Date: 2027-01-07

Found by a tester of the fix for [zeroed slots](bug-zeroed-slots.md).

## How it showed

A cluster made for 30 million keys was still writing its unused slots. One server's tables were zeroed, and the other server paused for 2.5 s. Thousands of keys read as absent, and in 5 of 7 runs many stayed so.

## The cause

Until its walk has ended, a shard's tables have zeros that are no damage. With the other table away, the steward took all zeros for those, and went on to work from that view.

## The fix

A shard's first steward has seen every insert. It now keeps a bit for each slot that it has filled, until the walk has ended (`steward/shard/filled.rs`). Zeros in such a slot are damage, so it waits for the other table.
All other zeros are certain to be unused, so the loss of a server in a young cluster still holds nothing up.

## What is still open

A later steward has no such bits. So keys can still read as absent, and stay so, if three things meet before the walk ends: zeros in one table, the other table out of reach, and a shard that has moved or whose steward has died.
The walk that follows an upgrade has the same gap, since all its stewards are new.

From one table alone, a wiped slot and an unwritten one are the same bytes. Two ways out were weighed, and neither was built:

- *The later steward waits for the other table.* A node and a server that die together in a cluster's first seconds, with no damage at all, would then stop nearly every key until an operator acts.
- *A shard takes no write until its walk has ended.* Its zeros then hide nothing. That is the sound way for a new cluster, but `status` and each node's readiness must wait too, and the walk must be much faster than 25 MB a second.

## Tests

`zeros_in_a_new_clusters_table_make_no_key_absent_while_the_other_is_away` in `crates/cli/tests/operations/tables.rs`. `tools/known-issues/cases/zeros_in_a_new_cluster.py` shows what is open, and is expected to fail.

## The cost

One bit for each slot while the walk lasts, which is under 1% of the table and is not counted in the node's budget.
