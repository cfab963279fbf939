# A full pool refused to delete keys with ids

Date: 2027-01-10

**Found by** an independent test of durability. It is what [an earlier fix](tombstones-take-the-reserve.md) had left.

**How it showed.** Frequency caps filled a pool, and a server was lost. After 66,500 of 213,250 deletes, the rest got `TRYAGAIN` for over 10 s.

**Cause.** A tombstone is about as large as its record, and gets no room while that is scarce.

**Fix.** The old record has all that the tombstone needs, so the key is *buried*: an update hides its slot, and leaves it pointing at that record. A bit in the slot says so, and keeps it from being placed with the update's append.
A recovery copies such an update with no record. The cleaner writes a real tombstone when it moves one, and surveys count only that much as live.

**Format.** Pool format 5 gives that bit its meaning in hidden slots. No earlier release set it there.

**Tests.** `tools/known-issues/cases/deletes_wait_for_ids.py` showed the bug just before the fix. `caps_with_ids_are_buried_and_stay_so_when_their_steward_dies` in the simulator kills a steward among burials.

**Left.** These deletes need a new record, and still wait for cleaning while room is scarce: of some fields of a hash, of a key that is guarded for a restore or has lost its ids, and of one in a former table.
We deleted a tenth and a half of each hash in such a pool, and none of those waited for 10 s.
