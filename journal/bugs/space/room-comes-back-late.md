# A pool with room refused new keys

Date: 2027-01-09

**Found by** independent tests of durability and of unsteady tests.

**How it showed.** After 8% of the keys were deleted, new keys got `OOM` for 30 s. Budgets that were left alone kept the room of their forgotten ids for good.

**Cause.** Stewards told of shrinkage only by whole segments. They shed only those ids that a key had taken while the pool was crowded.

**Fix.** While the pool is not ample, stewards tell of any shrinkage within 200 ms. When it turns crowded or full, they walk their shards for records with ids.

**Tests.** The original case took a new key after 1 s. `few_deletes_are_told_of_only_in_a_pool_that_lacks_room` is in `crates/node/src/node/report.rs`. `the_forgotten_ids_of_budgets_that_are_left_alone_make_room_for_keys`, in `crates/cli/tests/operations/room.rs`, is for the search for ids.

**Cost.** Each such turn reads the records that have ids or an expiry once. New keys are refused until that has made room.
