# A wiped last batch in one replica passes for the end of the log (open)

Date: 2027-01-07

Found by a tester of the fix to [the reading of logs](bug-damaged-batch-ends-the-log.md), whose author had already named the case of a dead server.

## How it showed

The rest of a 512-byte sector was zeroed in one replica, from the head of the last spend's batch on. The other replica's server was paused for 2 s, and the steward was killed.
The budget then read 900 where 0 was left, and was spent again. One word of garbage in the head of a batch of deletes brought a key back in the same way. It showed in 6 of 6 runs.

## The cause

A recovery may not wait for a silent server, since that may be dead and shards must serve within 2 s. With one replica to go by, bytes that show no sign of a batch are the log's end.
A batch of deletes has no record, so its stamp is its only sign.

## What is left to try

No fix has been tried yet.

- A second stamp at a batch's end would cover the garbled word.
- Zeros over a whole batch look exactly like an append that never arrived, so that replica alone cannot show them. The tables can, if the write was swapped in: a slot that points past the end proves the end wrong.
- When the other server returns, its replica could be compared with the decided end. That is too late to prevent wrong answers, but not to report them.

## The test

`tools/known-issues/cases/wiped_head_and_paused_server.py`, which is expected to fail.
