# One cut-off node made the pool full

> Partly replaced by [silent-origin-held-a-fast-log](silent-origin-held-a-fast-log.md). The wait also ends after four segments, and the test's bound is 32 again.

Date: 2027-01-07

**Found by** a tester of outages from recovery and free room.

**How it showed.** A bidder without shards was cut from the stewards, and so left out but not evicted. In a pool that was 10% live, puts then stopped for 3.5 s at a time, and 75% got `OOM`.
The same hold made the tail too long to copy in [another bug](../recovery/recovery-needed-room.md).

**Cause.** An origin takes a write whose reply is not in the tail for one that never applied. So each step of the trim mark waited for every member's confirmation, for up to 2.2 s, and no segment above the mark can be cleaned.

**Fix.** After 60 ms, if a segment waits for the mark, the steward takes the unconfirmed replies out of the session's frames and logs them again. The mark moves when that batch is committed. A reply is carried only until its
origin's deadline, and a silent member with no reply outstanding costs nothing. Large replies are carried only once twice their size has been logged, so the log grows by half at most.

**What we dropped.** A note in the log that an origin's replies are gone would have been simpler. But a steward that is cut from all its peers would then leave every other node's writes `UNKNOWN`.

**Test.** `a_node_that_is_left_out_keeps_no_segments_from_the_cleaner`, in the simulator. Its first bound of 32 open segments was within what spares and two waits add up to, and another change tripped it. It is now 48, of a pool of 90.

**Cost.** Nothing while all members answer.
