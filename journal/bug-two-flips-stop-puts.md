# Two flipped bits and a dead server stop all puts (open)

Date: 2027-01-07

Found by a tester of the fix for damaged slots.

## How it showed

Two bits flipped in one slot, and the server with the other table died. Puts to all shards then stopped in a pool that was 5% live, and `accept-loss --give-up-down-servers` said that nothing was lost. One flipped bit does no harm.

## The cause

The check in each slot brought it. A slot that cannot be read or mended keeps every round of cleaning from ending.

## The fix

None yet.

## The test

`tools/known-issues/cases/two_flips_stop_all_puts.py` is expected to fail.

## The cost

None yet.
