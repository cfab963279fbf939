# A pool with little data stayed crowded after `accept-loss`

Date: 2027-01-10

**Found by** `the_logs_bear_out_the_last_tables_of_a_pool_that_has_lived`, in 3 runs of 12. The test was at first made to wait for less, which an independent reading faulted.

**How it showed.** An upgrade had only one table of each shard, and `accept-loss` believed them. A minute later `status` still had 106 MB live for little data. The pool was `Crowded`, so no table was converted.

**Cause.** Nobody can count the records of a refused shard, so its survey takes all older segments for full. The leader could not tell that guess from a count.
It surveys a crowded pool again only after writes, and there were none. The return of a server that was away could leave the same guess behind, and one too small to crowd the pool could still keep conversions waiting.

**Fix.** A survey says whether it is a guess. The leader begins a round once the map shows that a shard which was guessed at can be counted. Stewards and the leader go by the same two conditions in the map.

**Tests.** `garbage_that_was_taken_for_live_keeps_no_table_from_being_converted` in `crates/control/tests/cluster/upgrades.rs`. The test that found it waits for a healthy cluster again.

**Cost.** A byte in each survey, within version 5 of the links, and one more round after such a refusal.
