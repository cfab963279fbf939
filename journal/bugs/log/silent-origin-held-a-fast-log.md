# A silent origin still held a fast log back, and three tests had been loosened

Date: 2027-01-07

**Found by** a review of the tests that changed along with the work on room.

**How it showed.** The simulator called a log held back from 32 open segments, and that had been raised to 48. Back at 32, `a_node_that_is_left_out_keeps_no_segments_from_the_cleaner` failed.

**Cause.** A steward waits 60 ms for an origin to confirm its replies before it logs them again. That bounds the wait in time only. The faster the log, the more segments stay open, and each new mark waits again.

**Fix.** The wait also ends once four segments have been logged during it. The rule that logging the replies again must pay is unchanged.

**Test.** That one, with its old bound.

**The other two.**

- The model's recoverer had come to skip its request for room in every other attempt. It now asks in each recovery, and does without only once it is refused, as a real node does.
  It still cannot show that a full pool grants the room, since a full pool now refuses it on purpose and the tail is [decided in place](../recovery/recovery-needed-room.md).
- The scarce plans had stopped drawing slow upkeep together with segments of 16 MiB, after seed 267 failed. They draw it again. That seed now passes, and so did the first 400 that draw both,
  so we could not find out why it had failed. `the_first_seeds_with_packaged_segments_and_slow_upkeep_pass` runs 40 of them.

**Cost.** A steward that fills four segments in under 60 ms may log replies again that were about to be confirmed.
