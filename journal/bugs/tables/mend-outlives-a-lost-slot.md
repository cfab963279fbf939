# A mend that was on its way brought back a slot that was taken for lost (open)

Date: 2027-01-10

Found by a sweep of the simulator, in one of 3,375 seeds with `--damage-tables`. It was not shown on real processes. Commit 3378c6c9 fails in the same way.

## How it shows

In seed 210240, both tables of a pooled shard are damaged every few tens of milliseconds. A put is acknowledged, and a read that begins 11 ms later gets the value from before it. The next read is right.

## The cause

This is from the trace.

1. The key's cell is wiped in one table. The steward sends the other's cell there as a mend, and keeps no index of a pooled shard.
2. The cell is wiped in the other table too. Another read shows the steward two wiped cells, so it swaps the mark of a lost slot in for the zeros.
3. The mend has landed first, so that swap fails in one table. Nothing looks at a swap's result (`Reconciling::rewrite`).
4. The put gives the key a new slot. A reader finds the old one, until the steward compares the tables again.

## The fix

None was tried. The steward should take no slot for lost by a read from before its last mend of that cell, or take no write in that bucket until both tables are known to have the mark.

## The test

`a_mend_that_is_on_its_way_brings_no_slot_back_that_was_taken_for_lost` is expected to fail. It has only that seed, so a change that shifts the trace can make it pass without fixing anything.
