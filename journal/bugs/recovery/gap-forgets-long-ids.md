# With a long `--remember-ids`, a restore let repeats be charged twice

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

Nodes remembered ids for 600 s. Spends from before a new ledger joined, or from 0.4.0's blocks, were charged again when repeated 95 s later, after a restore.

## The cause

Until it had seen an id, the ledger took the default span for gaps, and it always did for format 1.

## The fix

A node with a longer span tells the map, which keeps the longest. The ledger and `restore` use it for gaps, and for all that was stored before they learnt it.

## The test

`a_gap_hides_ids_for_as_long_as_the_nodes_remember_them` and `the_ids_of_format_1_last_as_long_as_the_nodes_remember_them` in `crates/ledger`.

## The cost

The map's span never falls. After the setting is lowered, a restore still doubts ids for the longer time after a gap.
