# Tombstones took the last room, and all writes stopped

Date: 2027-01-09

**Found by** an independent test of durability.

**How it showed.** Frequency caps with ids expired together, or were deleted in a full pool. From then on every put and delete got `TRYAGAIN`, also after the ids were forgotten.

**Cause.** A key with ids leaves a tombstone that is about as large as its record. Nothing kept tombstones from the last free segment, and both cleaning and the removal of a tombstone need room in the log.

**Fix.** The map says that room is *scarce* in the version that touches the last part of the reserve. Stewards then log a record only in place of one in a victim. An expired key stays as it is, with its ids, and is read without the log. Repair stops above that level, and leaves room for tombstones while ids are in use. A shortage no longer concludes that records pack badly when tombstones have taken the gain of a round.

**Tests.** `writes_go_on_after_caps_with_ids_expire_together` and `writes_go_on_after_caps_with_ids_are_deleted_together` in `tools/sim/tests/simulate/space.rs`. Both failed at their first seed without this and [the next fix](half-live-victims-never-fit.md).

**Cost.** While room is scarce, a delete of a key with live ids gets `TRYAGAIN` until cleaning has made room or the ids are forgotten. In the original case the longest such wait was 7.7 s. A first attempt, in 432616c0, let repair take the room for tombstones, and the wait was over 10 s.

**Left.** A pool with no garbage has no room for a tombstone. [A later fix](deletes-wait-for-ids.md) deletes there at once.
