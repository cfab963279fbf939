# `accept-loss` served a damaged last table or log of an earlier release

Date: 2027-01-09

The author of [the conversion](../../design/tables/converting-tables.md#never-one-alone) knew of it, and an independent check of the promises counted it as a bug.

## How it shows

A spend of 0.2.0 is only in a killed node's log. It is wiped on one server, and the other server restarts. After the upgrade the key answers `DATALOSS`, and after `accept-loss` a balance of 900 reads as 1000.
A last table of 0.3.0 or earlier whose slot leads to an older record does the same.

An independent test of upgrades found a third form. If damage had copied a cell within such a table, both copies were converted, and a write changed only the first. A delete then brought the old value back.

## The cause

An acceptance believed whatever was left. The operator had agreed that lost keys become absent, and not that they get older values.

## The fix, 2027-01-10

A table has no check, but the logs do, and a live record is never cleaned away. So `accept-loss` reads the lone tables and then all logs, once for many shards. A table is believed if a batch wrote each of its slots with that version,
no key has two slots, and no batch has replaced or deleted one. If it fails, the last value of each of its keys is saved to a file, and the table is given up. The leader accepts no such table without that ruling.

A log without footers is another matter. The test makes its damage by putting back the bytes from before the spend, so the pool is exactly one in which nothing was spent, and no reader can tell the two apart.
The only rule that never gives the 1000 makes all keys of such shards absent, which from those releases is most keys, after one lost server. Neither is fit to be a default. The keys stay refused, and `accept-loss` fails until it is given `--unchecked-logs keep` or `give-up`.

We weighed having the steward check each slot. It reads 320 KiB to find one slot's batch, and would see no later record. Giving up only the bad cells would need their positions in the map, and a table that has shown damage may have more that cannot show.

## The tests

All are in `crates/cli/tests/operations/upgrade/old_tables.rs`.

- `a_last_table_that_leads_to_older_records_is_not_believed` and `a_doubled_slot_in_a_last_table_undoes_no_later_delete` show the damage. The second was expected to fail before.
- `one_replica_of_a_log_without_footers_is_not_believed` allowed the 1000, and no longer does.
- `a_wiped_log_that_is_kept_costs_at_most_its_last_write` accepts the same damage with `keep`.
- `the_logs_bear_out_the_last_tables_of_a_pool_that_has_lived` guards against false alarms, after growth, cleaning and recoveries. It also showed [another bug](../space/guess-outlives-its-reason.md).

## The cost

Such an acceptance reads both replicas of every segment. One bad cell makes a shard's keys absent until the file is loaded, and costs their ids. So does a write that was logged and that its recovery left out.

A stray cell still passes if its key was deleted, the delete has been cleaned away or names a position in outgrown tables, and its record is still there. With `keep`, a wiped end of a log still undoes its writes.
