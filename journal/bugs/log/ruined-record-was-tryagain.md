# A record with no good replica was TRYAGAIN for ever, and nothing was said to be lost

Date: 2027-01-07

## How it showed

A tester of damage in the pool flipped a bit in each replica of one record. `GET` answered `TRYAGAIN` without end, and `status` was healthy. A tester of the operator's tools then ran `accept-loss`,
which said "Nothing is lost." and left the key failing.

## The cause

Only a steward's writes counted bad replicas. Lookups and scans took every failed checksum for reused memory, and tried again. The coordinators heard of damage only if a cleaning round met it,
and only the leader's memory kept that. Nothing mended a record with one bad replica either, so a second flip could come at any later time.

## The fix

All readers go through one check (`node/src/damage.rs`).

- A failed read counts only if the node holds its lease and its map still has that generation of the segment. The memory cannot have been reused then.
- A good read after a bad one writes the good bytes over the bad replica.
- A record is lost when its only replica fails, or when the two fail in turn and the first fails once more. Two failures would not do, since another node may have mended the first before the second was damaged.
- A lookup that meets a lost record goes on with the other slots of its tag, and ends with `DATALOSS` only if none is its key's.
- The node reports the segment until the map has a mark on it. The mark is replicated, so `status` and `accept-loss` see it under any leader. It goes with the segment.
- `accept-loss` has the writer close a damaged segment that is still open, which in a quiet cluster would never be sealed.
- A tester of this fix found the same symptom with one damaged replica and the other on a dead server, and an `accept-loss` that could not finish while a ruined record's server was down.
  Such a server is now marked as needed and counts as holding a last replica, so `accept-loss` waits for it or gives it up.

Marked segments are still cleaned. The record may be dead by then, and a round that does fail on it lets the segment go, as before.

## Tests

`a_record_with_no_good_replica_is_lost_until_that_is_accepted` and `reads_mend_a_record_from_its_other_replica`, in `crates/cli/tests/operations/damage.rs`. Unit tests in `damage.rs` cover reads that outlive their segment or the lease.
The simulator fails any run in which the map marks a loss that no fault explains.

## What it costs, and what is left

The first lookup of a ruined record takes three reads. The map has a new field.

Nothing searches the pool. `accept-loss` knows only the damage that some request or cleaning round has met.
