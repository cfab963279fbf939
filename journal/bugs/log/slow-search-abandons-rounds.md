# A slow search for an awaited slot's record gets each round abandoned

Date: 2027-01-10

A developer found it, running the tests of `crates/cli/tests/operations/tables.rs` with ten or more clusters on four cores.

## How it showed

In `a_table_that_only_an_absent_server_has_stops_no_put_to_another_shard`, no put was stored for 60 s in three runs. The leader abandoned a cleaning round every 7 s. Other runs went on by themselves once the cores were less crowded.

## The cause

While a slot is [awaited](../tables/unreadable-slot-stops-puts.md), its steward reads every victim whole (`steward/shard/unclaimed.rs`), and begins again in each round.
The leader counted only relocations, forfeits and surveys as progress (`cleaner/supervision.rs`). So a search that outlasted its patience never ended.

A trial build counted each batch of the search as a relocation. After 80 s on the same four cores, its six clusters had abandoned no round, and six unchanged ones 1 to 8 each.

## The fix

Nodes report a new counter, `search_steps`, which the leader takes for progress. It counts each key, batch and victim that a search gets past.
A search that begins again in the same round counts only once it gets further than before. So no search can keep a round for good.

## The tests

- `a_round_waits_for_a_search_as_long_as_that_advances` in `crates/control/tests/cluster/cleaning.rs` lets a search of 20 s either end or get stuck halfway.
- `a_search_counts_only_while_it_gets_further_than_before_in_its_round` in `crates/node/src/steward/upkeep/clean.rs` checks the counter.

## What is left

The walk of an index is still no progress, since it may fetch the same page again and again. No round was seen to fail for that.

## Two mistakes in the tests' preparations

That test looked for its key in both tables as soon as the put was answered, and once found it in one. It now waits for both.

`a_wiped_server_does_not_get_the_records_on_an_absent_one_freed` expected the tables to stay where they began. A server was late for 5 s, and the test waited for its former table to be written.
It now asks `status` which servers have the tables. Looking for them at the start of each server did not work, since a new table lies elsewhere.
With a server stopped for 7 s before the puts, it had failed 2 of 2 runs, and now passed 3 of 4. In the fourth the shard got no steward while the other server was away, which was not looked into.
