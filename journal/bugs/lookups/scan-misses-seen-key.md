# A scan missed a key that a `GET` had returned

Date: 2027-01-07

Found by a tester of writes and clocks.

## How it showed

With pooled shards and a slow pool, 7 to 15 of 500 scans lacked a key that a `GET` had returned before they began. Counts did too.

## The cause

A direct reader sees a change as soon as the primary table has it, and the steward's index gets it a reply later. Lookups at the steward waited for such *exposed* changes, but scans,
counts and the survey of empty shards did not. The simulator could not see it, because its check excused a scan that lacked a write which only a lookup had seen.

## The fix

A scan's request for a shard with exposed changes waits until the batches that were logged when it came are published. Later changes do not hold it up, so a busy shard cannot starve it.
A survey calls no such shard empty. The simulator's excuse is gone, and a scan is now checked like any other read.

## The test

`scanning::a_scan_and_a_count_agree_with_the_get_before_them` in `crates/cli/tests/operations`. Without the fix it failed at its fifth scan. The simulator's default seeds did not catch the bug even
with the stricter check, so they are no test of it.

## The cost

A page of a pooled shard that is being written waits for about one write. Owned shards have no exposed changes, and wait for nothing.
