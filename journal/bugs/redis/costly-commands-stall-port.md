# One `SCAN` pattern, or some `HMGET`s, stalled the Redis port

Date: 2027-01-07

Found by a tester of the Redis port.

## How it showed

One `SCAN` with a pattern of 2,002 bytes over keys of 4,000 held every client up for 5 to 7 s. So did 32 connections that pipelined `HMGET`s of 17 fields on a hash of 7,500, for 4 to 5 s.

## The cause

A connection's turn was bounded by the bytes of its replies, and these replies are tiny. A single page of a scan also cost the pattern's length times each key's.

## The fix

A connection now gets a slice of 1 ms for taking commands and another for building replies (`crates/redis/src/slice.rs`). It is measured by the clock, so it covers whatever makes a command
costly. One that uses its slice up takes turns with the other bulky connections, two in a turn. Patterns are matched with a bit for each way to match, which is 64 times less work at the worst.

A tester of this fix sent that `SCAN` on 16 connections, whose pages were all matched in one turn, and the port stood still for up to 4 s. So a long pattern now gets a shorter page too.

Before that, in the first tester's cases the other client now waits 0.21 s and 0.08 s.

## The test

`crowding::reads_that_are_costly_but_short_leave_turns_to_others` in `crates/cli/tests/operations` fails without the slices. `a_page_of_the_longest_keys_takes_a_fraction_of_a_request_with_the_worst_pattern`
in `crates/redis/src/glob.rs` fails with the old matcher in its place.

## The cost

One read of the clock for each 4 KiB of commands and values. The costly clients themselves still wait for the port's one thread: the tester's 96,000 `HMGET`s took about a minute in all, and
nothing refuses them.
