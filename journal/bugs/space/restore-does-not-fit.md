# A restore did not fit in the pool that had held the data

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

Three servers of 256 MiB held 2.3 million counters in 165 MB. After a power cut, `accept-loss` and `load --if-absent` ended with "the pool is full" at 190 MB, and 14% of the keys stayed absent. Later loads failed too.

## The cause

A key that is written soon after a loss must refuse ids, since its own are gone. Its record said so with an empty list of ids, which is 24 bytes, or a third more for a counter. Those stayed until the record was next written.

## The fix

The mark now lies in the 12 spare bits of the record's flags (`LossMark` in `crates/format/src/seen.rs`). They hold the loss's uptime modulo 4,095, and are read as the latest such time that is not after the map's last loss.
That is never too early, so no repeat gets through. Tombstones, and losses that the map does not show yet, keep the long form.

## What was weighed and dropped

- *Shedding marks once they are due, while `load` waits.* A restore would stall for all of `--remember-ids`, and write each record twice.
- *One bit, with the time from the map.* Each later loss would make every key that still has the bit refuse ids again.

## The test

`restored_records_take_no_more_room_than_before_and_still_refuse_lost_ids` in `crates/cli/tests/operations/loss.rs`, which fails without the fix. The tester's 2.3 million counters now load at the first try.

A first version of the test filled a small pool and restored seven eighths of it. It took 40 s, and with the fix it failed in one run of six on a busy machine, whose output was not kept. So the test now measures the records.

## What it costs

Pool format 3 uses the flags' upper bits. A mark stays until its record is next written or moved. If another loss comes over 68 minutes later, an old mark may be taken for a recent one, and its key refuses ids for at most one more span of `--remember-ids`.
By default that can happen after about one in 50 such losses, and more often with a longer span. A mark is timed by the `--remember-ids` of the steward that reads it, as an absent key is.
