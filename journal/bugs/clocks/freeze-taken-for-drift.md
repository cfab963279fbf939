# A freeze at the end of a long cut was taken for drift, and old writes applied

Date: 2027-01-10

Found by an independent test of frozen nodes.

## How it showed

A node was cut off for 20 s, frozen with its clocks for 3.5 s, and woke with its links healed. All 64 `SET`s that had lain in its sockets applied, and undid 8 spends.

## The cause

A witness's clock may gain a quarter of the time for which it was not heard. A step within that counted as no freeze, for the wall clock and for writes alike.

## The fix

Every step of 50 ms or more counts against writes and at the Redis port. Only the wall clock still gets the benefit of the doubt.

## The test

`what_a_fast_clock_gains_while_it_is_not_heard_is_no_freeze_of_the_wall_clock` in `missed_time.rs`.

## The cost

If a clock really gains that much while it is not heard, the node treats the gain as a pause once, [unless it has heard two servers meanwhile](returning-clock-looks-like-a-freeze.md).
