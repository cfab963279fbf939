# Batches of a few hundred keys waited for another's slices

Date: 2027-01-08

Found by a tester of the clients. It came with [the slicing of long batches](long-batches-shut-short-ones-out.md).

## How it showed

One client looped on batches of 10,000 keys, and another sent ten `GET`s a second, which turns slicing on. A bidder's batches of 300 keys with 15 ms then lost keys in 121 to 130 of 400 tries, against none with 0.2.0.

## The cause

Only one batch can be in slices at a time, so no deep batch started until the last slice had gone, which takes up to 20 ms. But a batch of up to 1,024 keys is never sliced.

## The fix

The deep queue waits only if the batch at its head would be sliced too.

## The test

`a_batch_that_needs_no_slices_does_not_wait_for_those_of_another` in `crates/node/src/origin/slices.rs`, which failed without the fix.

## The cost

None was measured. The queue keeps its order, so a middling batch behind two long ones still waits for the first of them.
