# A pool just under its limit converted no table

Date: 2027-01-10

**Found by** the simulator, when we took out the excuses that a574a033 and 6db5cd8d had added. Those for wall clocks were not needed in two runs of all its tests, and stay out.

**How it showed.** Without the excuse for conversions, seed 130 of `the_first_seeds_pass_with_damaged_tables` once ended with an ample pool that still had former tables. `status` advised a new server only "if the pool is crowded".

**Cause.** `Cleaner::affordable` left a conversion out if it came within 2% of the limit, and took even the smallest table for a whole segment. The pool is `Ample` up to the limit itself.

**Fix.** A conversion also goes ahead if the pool would be under its limit with new tables for all former ones, counted in bytes. If tables do not fit, `status` warns of that.

We did not simply drop the 2%. A pool that cannot hold all the new tables would then convert right up to its limit, and refuse the next new key with the upgrade still unfinished.
Nor do we call such a pool crowded, which would refuse keys that it has room for.

**Tests.** `a_pool_just_below_its_limit_converts_tables_that_fit` and `tables_that_would_crowd_the_pool_wait_and_the_status_says_so` in `crates/control/tests/cluster/upgrades.rs`.
The simulator excused former tables in any pool that its load had once crowded. It now also demands that warning, since tables that do not fit are meant to wait.

`tables_that_would_fill_the_pool_wait_for_room` then failed 2 of 9 runs, since all its tables were converted. It means to free half of what they grow by, but its 15 MB were enough for 44 to 57 of 64 tables even with the margin.
It now frees 9 MB, and also waits for the warning before it demands an ample pool.

**Cost.** Such a pool has less room for new keys after the upgrade, by what its tables grow.
