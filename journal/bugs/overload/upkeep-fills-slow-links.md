# Cleaning and repair got updates refused on links with room

Date: 2027-01-07

A tester of histories and overload found it. Four stewards overwrote values of 10 KB at a fifth of what links of 20 MB/s carry, with no fault and ample space.
Once cleaning began, up to 47% of a second's writes got `TRYAGAIN`. Repair did the same from 3 s after a server died, and under overload it ended logged writes as `UNKNOWN`.

## Cause

The cleaner's pace was in the thread's time alone: at least 32 MiB a second for each steward, twice that for repair, with 32 MiB under way. Relocations go ahead of writes
in the queue for the log. So each round filled the log's window for seconds, and writes were refused after their 250 ms.

## Fix

The relocations under way have a window of their own, which is what ended in the last 50 ms (`steward/upkeep/share.rs`). For 250 ms after anything has waited for the log,
or the links were congested, upkeep has a quarter of it. The part of the pace that the free space calls for has half. While nothing waits, that part has four windows,
so a distant or starved pool is still cleaned in time. While puts wait for space, the cleaner does not give way.

The order in the log's queue is unchanged. The tester had tried writes first, which left 30 refusals, and it would let an overload stop a repair.

## What failed

At first the part that the free space calls for had no bound but the old 32 MiB. That took the refusals from 2,251 to 8 of 24,000, in one run of each, side by side.
Bounding it only while writes wait gave none there, but the simulator, at 4 MB/s, still refused a write, so it is now bounded at all times.

## Tests

`repair_refuses_no_update_on_links_with_room` in `tools/sim/tests/simulate/links.rs` fails on the old code. The tester's case, at 20 MB/s, had no refusal in three runs.

## What stayed open

The case `updates_refused_without_fault`, at 20 MB/s, no longer shows it. Three more runs, after [relocations were counted apart from expiry](../log/expiry-starves-cleaning.md), each refused none of about 24,000 overwrites
while 16,000 to 18,000 records were relocated. The links were about a third full.

At 4 MB/s the simulator still refuses writes. `cleaning_refuses_no_update_on_links_with_room` passes with its two seeds, but in another developer's search 15 of the first 60 failed, so a change that shifts the traces may fail it.
Eight of those were in the run's closing burst of 1,000 deletes, which reads 10 MB at once. The other seven were under the steady load, mostly after about 250 ms of waiting for the log during a round.
Letting writes that had waited 50 ms take turns with upkeep left 12 of 60, and was not kept.

Once segments had their footers, 17 of the first 120 seeds failed, none before seed 44. So `cleaning_refuses_no_update_with_any_seed` runs seeds 80 to 103, where seven do, and is expected to fail.
The case at 20 MB/s was removed, since it showed nothing.

On 2027-01-08 a change of placement failed seed 1, in the closing deletes. Those were a fault of the test: 10 MB at once is an overload on these links, which the store may refuse.
The simulator now sends as many at once as a link carries in a quarter of a second, and any refusal still fails the run. Then 2 of the first 160 seeds failed, both under the steady load, and none of 80 to 103.
So the test that was expected to fail became `cleaning_seldom_refuses_an_update`, which allows 2 failures in those 24 where it allowed 12.

## The rest of it

A [smaller first window](../../design/log/cleaning-inventory.md#slow-links) left refusals only under 3 MB/s. With [the shared pace](../../design/log/cleaning-trickle.md), none of 32 seeds failed at 2.5 MB/s,
but the pool still ran out of room at times, which excuses a refusal.

The cause was hedged appends. On such links another node's burst silences a server for two round trips, and each steward may then append 1 MiB a second again. That fills the links, and is dead from the start.
An append now leaves a server only after a silence of eight times the other links' usual queueing, and at most 200 ms (0e228e22). Links with no queue hedge as before.

| 6 seeds at 2 MB/s | Relocations | Maps with no room |
|---|---|---|
| As it was | 12,190 | 531 |
| A lower least pace | 10,727 | 251 |
| No hedge before 150 ms | 10,319 | 0 |
| Eight times the queueing (chosen; no other factor was tried) | 10,338 | 0 |

In 32 seeds at 2.5 MB/s, relocations fell from 79,085 to 59,331, and maps with no room from 15 to none. At 2 MB/s, eight seeds refused no write while cleaning ran, though one failed in its closing read of 10 MB.
At 1.7 MB/s, which writes and relocations about fill, 924 were refused. The test at 2.5 MB/s now allows no failure. The change was not timed on fast links with queues, where an append waits longer for a server that has died.

## Cost

On full links a repair takes longer, so data has one replica for longer. Where a relocation takes over 50 ms, a steward repairs only 256 KiB at a time, unless space is short.
The cost on fast links was not measured.
