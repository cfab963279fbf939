# Retried appends used up the segments for good

Date: 2027-01-07

**Found by** a tester of the core, with a firewall that reset long packets for 2 s.

**How it showed.** After the links healed, that node's shards never took a write again, though `status` was healthy. A small pool stayed `Full` with 72 KB in it.

**Cause.** A broken link closes the segments that it leads to, and the batch goes to a fresh one. A segment was sealed only when the trim mark had passed every batch that was ever sent to it. That needed a commit, the commit
needed a segment, and a steward asked for none once it had 96.

**Fix.** Only a committed batch, or an attempt that is still under way, holds a segment back. From the third attempt on, retries are up to 300 ms apart. The limit on unsealed segments now stops new writes, and never the allocation that lets earlier ones finish.

**Test.** `appends_that_keep_failing_leave_no_segments_behind`, in the simulator.

**Cost.** After a run of failures, writes resume up to 300 ms later.
