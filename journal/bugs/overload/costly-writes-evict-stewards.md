# One client's costly writes got every steward evicted in turn

Date: 2027-01-07

Found by testers of writes, of the Redis port and of the library, each by another route.

## How it showed

With no fault, each of these kept a steward's thread from renewing its lease. The writes then followed the shard to the next steward.

| The input | What happened |
|---|---|
| 2,000 `HSETNX`s of a field that exists, on a hash of 80,000 fields | 7 evictions in three bursts, and a third of the replies `UNKNOWN` |
| One `MULTI` of 200 `INCRBYFLOAT`s by a number of 4,900 digits | 3 of 3 stewards evicted |
| 10,000 `INCRBYFLOAT k 1e4932` that all overflow | The same, in 3 of 4 runs |
| 6,000 `SET NX GET`s of a value of 400,000 bytes | 2 or 3 evictions, and 2.5 GiB in a steward with a budget of 256 MiB |

## The cause

Only the log's window slowed writes down, and these change nothing, so they never met it. A key queue took step after step until it was empty. The one count of work
that there was covered hashes alone, and only within one step. Nothing bounded the replies.

## The fix

- **A budget for each turn** (`crates/node/src/turn.rs`). Every step pays for the records that it goes through, what its writes carry and what they return, whatever their kind. The real driver adds
  a clock, so a turn also ends after 10 ms of work that declared less than it cost. The simulator has only the count, and stays repeatable.
- **Passes for heavy steps.** With the budget alone, a thousand large keys would each read a record and wait with it, and a small write would wait behind them all. Steps of 16 KiB or more now
  take turns for 8 MiB of passes before they read. A write that still waits 50 ms before its limit is refused, since a queue that never runs would leave it `UNKNOWN`.
- **Steps that cost what they carry.** A list cannot be put off half done, so its steps had to become cheap. A hash is read into a table once for a group of writes. A decimal is turned into a binary
  fraction by one exact division, with a table of powers of five, and a stored one is read once however many steps fail on it. As a last guard, a list that has run for 100 ms is dropped whole and sent again.
- **A bound on large replies.** Past 8 MiB that an origin has not confirmed, its writes that may return a large value are sent back, and wait there.

Afterwards all 6,000 writes of the first case are answered, and the transaction takes 50 ms. Of the 6,000 large replies, 1,809 came and the rest were `TryAgain`, with 71 MiB in the steward. Another read waited 14 ms.

## The first table was too slow

It was an `IndexMap` with 64 bytes for each field, made at a group's first write and cloned for each list. A tester of the fix used a hash of 200,000 fields. One `HINCRBY` took 63 ms where 0.2.0 took 3.8, nodes with a third of a core
were still evicted, and a transaction of 1.2 MB of such fields overran its 100 ms every time. The table is now the encoded hash itself, with new fields appended, one offset for each field, and an index of
offsets that is made only at the fourth search.
A group also ends once its turn has lasted 100 ms.

In three runs each, the tester's cases then had no eviction, and that transaction applied 15 times of 15. On a crowded machine the `HINCRBY` took 20 ms from end to end, against 12.5 ms in 0.2.0.
With a quarter of a core, four connections that sent transactions of 200,000 fields without a pause got `TRYAGAIN` for 42 of 45. The limit on a list is in wall time, since the lease is.

## What was weighed and left

- Charging floats against the old count of work would have ended the evictions by refusing transactions that are [within the limits](../writes/hidden-limits-of-transactions.md).
- Carrying a half-done list over to the next turn needs its ids, its expiry and the key's record to stay as they were meanwhile. That is a lot of state to get wrong, and the 200 slow sums would still have taken 2 s.
- If all writes of a group paid into the turn's budget, a hash whose table takes a whole turn to make would get one write done in each. So those after the first have a budget of their own.

## The tests

`no_burst_of_writes_gets_a_steward_evicted` in `crates/cli/tests/bursts.rs` holds the worst inputs that were found. In `crates/node`, `a_table_keeps_the_fields_that_a_list_would`,
`a_decimal_is_read_as_the_library_reads_it` and `a_tie_is_rounded_to_even` compare the new code with slow twins, and `work_that_declares_nothing_still_ends_a_turn` covers the clock.

The bursts were first among the other tests of operations. In a run of all those on a loaded machine, the embedded nodes of seven tests were evicted again and again while the bursts ran, and no other node was.
They share one process, which the bursts make large while other tests fork it. So the bursts now have a process of their own, with the same loads and limits.

The simulator passed 1,500 seeds with every new bound shrunk to a few hundred or thousand bytes, so that steps are put off all the time. With the real bounds its small records seldom reach them.

## The cost

A group of writes to a hash keeps a copy of it, and about ten bytes for each field. The clock is read once for each 4 KiB of work. The powers of five take
half a megabyte. Large replies flow at about 8 MiB for each retry, 15 ms apart. Throughput was not measured.
