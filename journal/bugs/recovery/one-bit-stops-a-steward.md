# One flipped bit in a large record of the tail cost all of a dead steward's keys

Date: 2027-01-07

Found by a tester of the fix to [the reading of logs](../log/damaged-batch-ends-the-log.md).

## How it showed

One bit was flipped in a record of 8 KB in one replica, and the other server and the steward were killed. All 300 undamaged keys then answered `TRYAGAIN`. With the bit in a logged reply
of that size, and the server started again empty, they answered `DATALOSS`. No answer was wrong.

## The cause

The damaged batch had been in all tables for a second, so the recovery did not need it. But it could not know that. A log's marks were only in the heads of later batches, and a log at rest has no later one.
Its last batch so stayed *unfinished* for good, and was open to damage all that time. Trying each bit in turn hid that for batches of a few kilobytes.

## The fix

A log that comes to rest writes its marks to the [footers](../log/wiped-last-batch.md) of its open segments (`steward/log/footers.rs`), and a recovery takes the newest marks that it finds. A footer also bounds the numbers
of its segment's batches, so a hole at the end of a segment is known to hold only finished ones. Any damage there, of any size, now costs only the keys whose records it hit.

## What was considered and dropped

- *Correcting larger records.* The work grows with the square of the size, and it would help only for one bit.
- *Going on with the record's key in doubt.* A copy of the tail would replace the record by a damaged one, and so lose what a paused server still has.
- *An empty batch to carry the marks.* It would lie in the same sector as the batch that it speaks for.

## The test

`damage_to_the_last_batch_of_a_log_at_rest_holds_up_no_other_key` in `crates/cli/tests/operations/damage.rs`. Two simulator scripts were tried first, and dropped because they passed without the fix.

## What it costs, and what it does not cover

One write of 40 bytes to each replica of a few segments, at most every 10 ms. The recovery of an idle node no longer copies or replays anything.

A batch that was really unfinished when its steward died is still needed. If it is damaged beyond one small flip, and its other server is silent, the steward's shards wait for that server, since nothing else has those writes.
