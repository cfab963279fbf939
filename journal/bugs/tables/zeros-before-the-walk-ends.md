# Zeros in a new cluster's table made keys absent while the other server was away

Date: 2027-01-07

Found by a tester of the fix for [zeroed slots](zeroed-slots.md).

## How it showed

A cluster made for 30 million keys was still writing its unused slots. One server's tables were zeroed, and the other server paused for 2.5 s. Thousands of keys read as absent, and in 5 of 7 runs many stayed so.

## The cause

Until its walk has ended, a shard's tables have zeros that are no damage. With the other table away, the steward took all zeros for those, and went on to work from that view.

## A first fix, which was not enough

A shard's first steward has seen every insert, so it kept a bit for each slot that it had filled, and took zeros there for damage. A later steward had no such bits. So keys still read as absent if the shard had moved or its steward had died.

## The fix

**A shard takes no write until its tables are written.** Their zeros then hide nothing, and afterwards all zeros are damage. The bits are gone. `status` lists such shards as a problem, and no node is ready while there is one.

The walk read, judged, swapped and read again each page, at 25 MB a second, which was too slow to wait for. A steward now swaps 64 KiB at a time, expecting zeros (`steward/shard/fresh.rs`). If it finds anything else, the old walk takes that stretch.

A late swap of that kind would turn wiped slots into unused ones. So the mark stays until evicted nodes are fenced on the tables' servers, and until a hand-over has settled.

## What was weighed and dropped

- *A later steward waits for the other table.* A node and a server that die together in a cluster's first seconds, with no damage at all, would then stop nearly every key until an operator acts.
- *A later steward rebuilds the bits from the updates in the logs.* An evicted steward's last batches may be in its segments and yet not committed, and a sealed segment does not say which. Slots that were never filled would count as damaged, in just the failure that it is for.
- *Plain writes in place of swaps.* They would carry a third of the bytes, but a paused steward's could land on its heir's slots.

## Tests

`zeros_in_a_new_clusters_table_make_no_key_absent_while_the_other_is_away` in `crates/cli/tests/operations/tables.rs`, which now also kills the steward, and the tests in `fresh.rs`.

## The cost

A new cluster is ready later, by the time that its nodes need to write the first tables at up to 400 MiB a second each. Without `--expected-keys` that is one more change of the map.

The walk after an upgrade has [a gap of the same kind](zeros-in-an-upgrade.md).
