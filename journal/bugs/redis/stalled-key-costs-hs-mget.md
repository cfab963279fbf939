# One stalled key cost `HS.MGET` its healthy keys

Date: 2027-01-07

Found by testers of histories and of the Redis port.

## How it showed

With one steward paused, `HS.MGET` answered `TRYAGAIN` for every key past the 4,096th, for values past the first 256 KiB, and for the second place of a key that it named twice.

## The cause

The port cut a command into batches, and did some work only after a batch had ended: starting those beyond its window, fetching values that were past a batch's allowance,
and reading a repeated key again if its answers differed. A batch with a stalled key ends at the deadline, when there is no time for any of that.

## The fix

A command with a deadline needs no second step any more. Its keys are one batch, which the window does not hold back. When its values pass its allowance it borrows the rest,
from memory that all connections share and that counts in their budget. Two reads of a key in one batch both get the first one's answer, which is right because both had been
sent before the batch began.

## What lost

Giving each batch a part of the time, and sending its open keys again, would have thrown away work under overload. Ending a batch once only stalled keys were left would have made
a deadline of 2 s miss the recovery that it could have waited for. Setting the largest reply aside beforehand would have let two stalled commands take the whole budget.

## The test

`stalls.rs` in the port's tests has each of the three shapes.

## The cost

One long `HS.MGET` is now one job of up to 10,000 keys for the node. Two cases still need a second step: the budget has nothing to lend, or an earlier command on the same
connection is still reading the same key, and the two answers differ.

## A deadline between a key's two answers

The last run of the testers' scripts showed the third shape again, for 1 to 14 of about 800 keys, in some runs on a loaded machine. We first suspected the newest fixes to the port, but a build from before them showed it too.
A reply that showed it had fewer refusals than its neighbours. Its deadline had come just as the stalled shard's heir began to answer, after the key's first lookup and before its second.

The second place now gets the first one's answer even if it has none of its own. It has paid for no value, so that covers 16 KiB in each batch, which any connection may hold. Larger values can still be refused at their second place.
`a_key_whose_deadline_falls_between_its_two_answers_has_the_first_at_both_places` fails without that.
