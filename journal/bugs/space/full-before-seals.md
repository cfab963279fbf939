# A crowded pool was called full before its segments were sealed

Date: 2027-01-09

**Found by** CI.

**How it showed.** `a_load_gets_none_of_the_room_of_nodes_that_are_away` got `OOM` for an overwrite in 2 runs of 31. Before the fix we ran it 24 times, three at once, and it passed each time.

**Cause.** That test overwrites few keys, so nearly all garbage lies in open segments, which a survey takes for full. Stewards had one second to seal them, whether or not they had done so by then. The model of the cluster shows `OOM` that way. We have no trace of the failed runs, so that it was their cause is an inference.

**Fix.** The verdict waits up to 10 s more while the map shows surplus open segments. It never rests on a survey during which a segment was sealed or a shard moved. The warning now logs the supply and the live data.

**Tests.** `seals_that_take_seconds_do_not_make_a_crowded_pool_full` in `crates/control/tests/cluster/crowding.rs`, in which 2,177 puts were refused before. Afterwards the original test passed 30 runs of 30, four at once.

**Cost.** A pool that is full can answer `TRYAGAIN` for longer before it answers `OOM`.
