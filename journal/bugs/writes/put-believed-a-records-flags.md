# A put believed a record's flags, and dropped its ids

Date: 2027-01-07

## How it showed

A tester of damage in the pool spent from 20 budgets with an id, flipped the flag for ids in one replica of each record, refilled them with `SET` and repeated the spends. Ten were charged again. No process had failed.

## The cause

A put that replaces a value whatever it was read only the head and key of the old record. The checksum covers the whole record, so it went unread. A comment argued that this was sound because the segment could not have been reused,
which is true and says nothing about damage. The same read believed the key and the expiry time.

## The fix

The short read is gone. A put reads and checks the whole record, like every other write, and a record that fails is read from its other replica and mended.

Two ways to keep the short read were dropped. A second checksum of the head has only 12 spare bits, and no record in a running pool has it. Comparing the heads of both replicas costs a second read, waits for the slower server,
and does nothing when one is away.

## Test

`a_put_keeps_the_ids_of_a_record_whose_flag_for_them_has_flipped`, in `crates/cli/tests/operations/damage.rs`.

## What it costs

A put over a key that its steward has not cached reads the old value. That is as many round trips as before, and for a value of the same size it adds half as many bytes as the put writes, in the other direction.

The change shifted the simulator's traces, and a new test of a silent origin then showed 33 open segments for 6 ms, where it allowed 32. The trim mark was moving. A first guess, that the origin got its 60 ms anew
at each step, was wrong: waiting only once changed nothing. The peak is one such wait and the usual delay of sealing, at 170 segments a second. The test's bound is now 48, and it still fails without the fix that it is for.
