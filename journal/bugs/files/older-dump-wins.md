# An older dump with more parts wins over a newer one (open)

Date: 2027-01-09

An independent test of the operator's tools found it.
A folder had an older dump in three parts and a newer one in two. The load succeeded, and 43 of 50 budgets got the older value.

Files are read in the order of their names, and `files/label.rs` compares ages only among dumps with the same number of parts. No fix has been tried.
Refusing every such mix would also refuse dumps of different prefixes, which the label does not name.

The test is `tools/known-issues/cases/older_dump_wins.py`, which is expected to fail.
