# The ids of spends filled a crowded pool

Date: 2027-01-07

**Found by** a tester of outages from recovery and free room.

**How it showed.** A load took 3 x 256 MiB to `Crowded`. Then 1,000 budgets took 50,000 spends a second. After 1.1 million of them the pool was `Full`, and spends and overwrites got `OOM`.

**Cause.** An id is live data for about 72 s, and new keys were let in up to the most that cleaning can bear. Nothing was left for ids, and nothing bounded them.

**Fix.** Any pool has a rate of spends whose ids it cannot hold, so there is both room and a bound.

1. New keys stop earlier, which leaves room for ids.
2. Once half of that is taken, each steward does with one open segment that has room, and not three.
3. Once all is taken, a steward admits a new id only in place of bytes that have gone since, or else at a pace of one segment in 72 s. It refuses the rest with `TRYAGAIN`, as it does when its memory for ids is full. Repeats are always answered.
4. Ids used to stay in a budget's record until its next write, however old they were. In a crowded pool a timer now has the record written without them.

So spends slow down to what the pool can remember, and other writes do not notice.

A tester of the coordinators' fixes found that random overwrites of the same length could also turn that pool `Full`. A load ended a little over the ceiling, and no segment paid once the garbage was spread evenly.
A load now ends well under it, and that case held in the one run that we made.

**What we tried and dropped.**

- To refuse all new ids at the ceiling would stop spends until the oldest were forgotten, which can be most of a minute. Hence the pace.
- A pace for each steward that needs no word from the leader would start afresh with each restart, and would hold back a cluster whose ids only replace older ones.
- At first steps 2 and 3 began together. With 2 million budgets that each got a spend now and then, the pool went `Full` just under the ceiling: the rationing ended, stewards took their spares back,
  and garbage was spread so evenly that no segment was worth cleaning. The ceiling is only bearable without the spares, so they now go earlier.
- At first the room was a fifth of any pool, up to 2 GiB. That took too much from pools of a few GiB.
- A fifth of the pool above held 1.4 million ids, at about 38 bytes each with their chunks. That is no more than the 45 s of the case ask for, so small pools now keep a quarter.
- We looked for a way to do without step 1. In that pool the spares are worth about 700,000 ids, or 14 s of those spends, after which they would have crawled for a minute.

**Tests.** `the_ids_of_spends_never_fill_a_crowded_pool` in `crates/cli/tests/operations/room.rs`, the unit test in `ration.rs`, and
`a_crowded_pool_has_room_for_ids_and_stays_crowded_while_nodes_are_away` in `crates/control/tests/cluster/cleaning.rs`.

Two tests in that last file waited for `Ample` at the end of a shortage, with more data than new keys may now reach. They wait as long for `Ample` or `Crowded`.
The simulator excuses a refused id at the times at which it excuses `OOM`.

**Cost.** A pool takes fewer keys: 64 MiB and 1% less, or a quarter less if it is tiny. For 3 x 256 MiB the limit fell from 238 to 178 MiB.
With one open segment, a steward in a packed pool cannot get around a slow server without a commit. The map has two more fields.

**Left.** The timers of step 4 are in the steward's memory, so ids that are in a record when its shard moves stay until its next write or move.
`room_after_loss_bytes` still counts up to the ceiling, so a pool that just fits is `Crowded` once the server is removed.

**The room was then halved, to 32 MiB and 1%.** With 64 MiB, two older tests of capacity failed: the scenario `full-pool` got 179 MiB into its pool where it requires 192, and 3 x 512 MiB took 5,180 values of 100 KB where a test needs 5,368.
A tiny pool keeps an eighth and not a quarter, since 2 x 256 MiB took 91 values of 1 MiB where a test needs 100. Those limits stayed, and the two new tests of the room for ids had theirs halved with it. The figures above are for 64 MiB.

## Ids were then rationed too early

With that smaller room, the same 45 s of spends got fewer than the 1.4 million ids that the case asks for, though the pool had room. Ids stopped at the ceiling, which assumes three open segments for each steward,
and by then each had given up two.

**Fix.** New keys stop where they did. Ids may now go past the ceiling by three segments for each steward, but never past the room that the ceiling is nine tenths of. That leaves each steward one segment for its ration and one for garbage.
With so little garbage, hardly any segment is under 90% live once overwrites have spread it. So past the limit for new keys, a shortage cleans segments that are up to 98% live. It still learns from rounds that gain nothing.

In 3 x 256 MiB, 1.49 million ids were taken in the 45 s. With 70,000 spends and 5,000 random overwrites a second for 90 s, live data reached 275 MiB, nothing got `OOM`, and neither kind stopped for over 0.2 s.

**Ruled out on paper.** Lending ids half of the working reserve would have left more garbage, but tables need that half after a server's loss. Cleaning dense segments outside a shortage would move large values for ever, since
nothing there learns that they pack badly.

**Tests.** The two tests of the room for ids have their first bounds back. The model's test also adds a ration's worth of data under even overwrites, and no put may be refused. Its stewards now keep one open segment in a packed pool,
as real ones do. With three, the model was `Full` one segment short of the rationing.

**Cost.** Near the top, overwrites are slow in a small pool. In the model, with evenly spread garbage and the whole ration taken, their rate fell to a tenth of what was offered. A large pool hardly changes, since three segments for each steward are little there.
Any pool still has a rate of spends whose ids it cannot hold, and the excess gets `TRYAGAIN`.

**An eighth was still too much for 2 x 256 MiB.** The test that stores 100 values of 1 MiB there failed in 6 runs of 19. Three fit in a segment, so it needs 33.3 segments, and the limit was 33.1: it had passed only when the load overshot.
Pools with a ceiling of 24 to 56 segments now keep less, down to three segments. Those numbers were chosen to leave smaller and larger pools as they were. With the slack, ids still have more room there than before.

It then still failed once in 30. The code shows two ways in which the leader can count data twice: a survey sees growth that its steward tells of only later, and the first survey is taken to have seen half of what came during it.
With both mended, it passed 60 runs of 60, but the simulator's `cleaning_refuses_no_update_on_links_with_room` got a `TRYAGAIN`. That was not traced, so only the second is mended: a first survey that the running count explains adds nothing.
The test then failed once in 60. The other way has [an entry of its own](growth-counted-twice.md).
