# Nothing was cleaned after half of a full pool was deleted

Date: 2027-01-09

**Found by** an independent test of durability.

**How it showed.** Four nodes joined a full pool, and half of the keys were deleted. The pool stayed `Tight` with a quarter of its memory live, and repair never ended.

**Cause.** At the deep reserve, a round could move only a quarter of a segment, so no half-live victim fitted.

**Fix.** A round may move a whole segment while any is free.

**Tests.** `half_live_segments_are_cleaned_after_new_nodes_took_most_of_the_reserve` in `crates/control/tests/cluster/room.rs`.

**Cost.** None that we saw.
