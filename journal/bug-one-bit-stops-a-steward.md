# One flipped bit in a large record of the tail costs all of a dead steward's keys (open)

Date: 2027-01-07

Found by a tester of the fix to [the reading of logs](bug-damaged-batch-ends-the-log.md).

## How it showed

One bit was flipped in a record of 8 KB in one replica, and the other server and the steward were killed. All 300 undamaged keys then answered `TRYAGAIN`. With the bit in a logged reply
of that size, and the server started again empty, they answered `DATALOSS`. No answer was wrong.

## The cause

A flipped bit is put right by trying each in turn, which is done only for a few kilobytes. A larger record makes the whole recovery wait for the other replica, and a trailer that cannot be
read makes its batch missing, although only one key or one reply is in doubt.

## What is left to try

No fix has been tried yet. A recovery could go on with the record's key marked as in doubt, and a trailer could check its updates apart from its replies.

## The test

`tools/known-issues/cases/one_bit_and_dead_server_stop_node.py`, which is expected to fail.
