# A repeat was refused in a pool that was short of room

Date: 2027-01-09

**Found by** CI.

**How it showed.** `a_pool_that_takes_no_more_keys_comes_through` failed now and then with "a repeat is refused". We did not reproduce it before the fix.

**Cause.** A `Full` pool answered repeats, but in a `Tight` one they waited like any put. New nodes and converted tables both make such a pool tight. This is read from the code, since we have no trace of a failed run.

**Fix.** A repeat needs no room, and is answered in any state. A table is converted only if that leaves each steward a free segment above the reserve, and the cleaner makes that room.

**Tests.** The test above, which **still fails** on crowded cores. After this change, five runs at once on four busy cores failed 11 times in 30. The eight that we read had the same message, at the first repeats after the upgrade, and `status` showed no problem afterwards. So there is another cause, which we have not found. Later, on a quieter machine, five runs at once all passed, both with and without this change. No test covers a repeat in a tight pool alone.

**Cost.** Conversions can wait for cleaning.

**Left.** In a pool of 0.3.0 that was loaded to its limit, puts still got `TRYAGAIN` for about 4 s after the upgrade, on crowded cores, both before and after this change.
