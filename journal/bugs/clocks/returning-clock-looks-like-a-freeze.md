# The return of a server with a fast clock made every node refuse writes

Date: 2027-01-10

## Who found it, and how it showed

An independent test of frozen hosts found it. One of four servers has a clock that is 9% fast, and is paused for 15 s. When it resumed, all nodes took themselves to have been frozen.
They closed their busy Redis clients and refused about 3,700 writes, in 3 of 3 runs. No answer was wrong.

## The cause

Since [a freeze was taken for drift](freeze-taken-for-drift.md), every gain of 50 ms counted as a freeze, even if other servers had shown all along that there was none.

## The fix

A witness begins anew if drift explains its gain, and two servers were read during its absence and in the last 140 ms (`MissedTime::heard`). The same goes for a coordinator's clock.
Its gain is not added to the node's clock, so the other servers still show a freeze that came just before its return. It counts again once one of them has been read.

Adding the gain and only not reporting it would have hidden such a freeze, since the others would then have had nothing left to show.

## The test

`a_fast_clock_that_comes_back_beside_two_servers_neither_shows_a_freeze_nor_hides_one` in `missed_time.rs`.

## What is left

With fewer than two other servers in reach, the gain still counts as a pause once.
