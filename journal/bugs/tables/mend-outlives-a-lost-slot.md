# A mend that was on its way brought back a slot that was taken for lost

Date: 2027-01-10

Found by a sweep of the simulator, in one of 3,375 seeds with `--damage-tables`. It was not shown on real processes. Commit 3378c6c9 fails in the same way.

## How it showed

In seed 210240, both tables of a pooled shard are damaged every few tens of milliseconds. A put is acknowledged, and a read that begins 11 ms later gets the value from before it. The next read is right.

## The cause

1. The key's cell is wiped in one table. The steward sends the other's cell there as a mend, and keeps no index of a pooled shard.
2. The cell is wiped in the other table too. A read that was sent before the mend shows the steward two wiped cells, so it swaps the mark of a lost slot in for the zeros.
3. The mend has landed first, so that swap fails in one table. Nothing looks at a swap's result (`Reconciling::rewrite`).
4. The put gives the key a new slot. A reader finds the old one, until the steward compares the tables again.

So a read was taken for the present state of the tables, though the steward had changed them since. An earlier steward's mend could do the same.

## The fix

A read shows that a slot is lost only if it was sent behind every mend (`steward/shard/reconcile.rs`). Otherwise the fetch fails, and its waiter reads again.

| Whose mend | How a read is known to be behind it |
|---|---|
| The steward's own | It numbers its mends, and keeps the last number for each page. A fetch has the count from when it was sent, and a link keeps its order. |
| An earlier steward's | When the fetch was sent, the hand-over's barrier had settled and the tables' servers were swept. A new cluster's tables already waited for that. |

Looking at the swaps' results would not do, since the put can come before them, and a mend that is still on its way shows in none.
Former tables are judged as before, since damage to both of those is not promised to be noticed.

## The tests

`steward/shard/mending_tests.rs` runs two fetches, their proofs, their swaps and the second wipe in every order. Its other test has an earlier steward.
`a_mend_that_is_on_its_way_brings_no_slot_back_that_was_taken_for_lost` has the seed. Of seeds 210000 to 212999 with `--damage-tables`, it was the only one to fail before, and none fails now.

## What it costs, and what it does not cover

A page with a slot that is damaged in both tables may be read once more for each mend that is sent there meanwhile. After a move or an eviction, a bucket with such a slot has no answer until the barrier or the sweep.

An earlier steward's mend can still land if the heir has changed the slot and [the very same damage has come back](thawed-write-back-replaces-damage.md#what-it-costs-and-what-it-does-not-cover).

An independent test found a second cost. With a cell of nearly every bucket wiped in both tables, intact keys got `TRYAGAIN` until 1.4 s after their steward's death, in 3 of 12 runs against none before.
