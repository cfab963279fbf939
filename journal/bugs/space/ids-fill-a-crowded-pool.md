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

## It came back once

On `d48635e5` the test failed once, on a machine that was also compiling: the pool was called full 4.6 s after the start, and a spend got `OOM`. Forty more runs passed, 8 or 24 at a time on 16 cores.
In 24 of them we logged each verdict. The free segments and the gain came to at least 14.06, and under 13 is full, so the margin is one segment.

We first guessed that the load had overshot while a commit was slow. But no overshoot is needed, and in 32 traced runs the pool turned `Crowded` at 20.5 to 21.7 segments, where packing begins at 23.2.

**Cause.** The verdict counts only the garbage in segments that were sealed before its round, so each open one passes for full. The limits allow for three of those for each steward, which is 9 here.
A steward has more when all of its own are on one server, or while closed ones await their seals, and we saw up to 12. Under spends they hold little that is live.
The pool has 46 segments and needs 13 free, so 12 such segments make it `Full` with 21 live. Puts then stop, so it never comes to be packed.

The failed run left no trace of its verdict, so we infer that this was its cause. In the coordinators' model, one more spare for each steward gives `OOM` at once.

| Option | Verdict |
|---|---|
| Allow for five open segments for each steward. | Not built. This pool would take about a quarter fewer keys. |
| Pack every pool as soon as it is crowded. | Not built. Stewards would lose their way around a slow server sooner, and it is not enough: one verdict in a packed pool had 8 open segments and a margin of 0.49. |
| Count the garbage in open segments as a gain. | Not built. Nothing seals them while puts are stopped, so puts would wait for ever. |
| **Seal them before the verdict.** | Chosen |

**Fix.** If the findings show too little room in a crowded pool whose live data should fit, the leader packs it, and has each steward close all its segments but the newest. Puts wait meanwhile.
Only a round that begins a second later can call it full. It stays packed for as long as it is crowded, or the spares would come back and stop puts again.

To make the case common with real processes, we put packing off until ids are rationed, and ran the test eight times at once. Without the fix, 5 runs got `OOM`. With it none did, and the four that came to such findings were down to 3 open segments within 0.1 s.

**Tests.** Both in `crates/control/tests/cluster/crowding.rs` fail without the fix. The test with real processes is unchanged.

**Cost.** A crowded pool that is full only because its records pack badly says so about a second later. A new leader does not know that the spares were needed, and finds it out again.

**Left.** A pool that is a segment or more past the rationing of ids keeps the old verdict, and rationed ids can take it there. At first the fix covered those too. But then only 2 of 300 runs of the simulator's
`a_full_pool_goes_on_cleaning_recovering_and_repairing` reached a full pool with a recovery, where it needs 12. Its pools are up to three segments past, and we narrowed the fix so that the test could stay as it is.

## Ids past the rationing

Date: 2027-01-09

That last case was a known issue with no test. The simulator now has a load of nothing but spends with ids, and `rationed_ids_slow_spends_down_and_never_fill_the_pool` runs it on pools of 42 to 65 segments.
The pool turned `Full` in 5 runs of 6, and up to 26,000 writes of 48,000 got `OOM`.

**Causes.** The traces showed two.

- Rationed ids took the live data 1.6 segments past the level of rationing, where the verdict no longer waited for open segments to be sealed.
- With all spares sealed, records packed worse than their sizes said, and no round gained. That is 10% or more with the simulator's segments of 16 KiB. The verdict was then right for the moment, but the ids were about to go.

| Change | Runs that turned `Full` |
|---|---|
| None | 5 of 6 |
| Seal the spares at any level, once an id has been refused. | 3 of 6 |
| Also put the verdict off for 75 s after the last refusal. | 1 of 18. There the shortage slowed spends to under the ration, so none was refused. |
| **Go by the ids that were taken: put it off for 75 s after they last filled a segment.** | 0 of 36 |

The pool stays `Tight` meanwhile, so spends wait or get `TRYAGAIN` until old ids have gone. The live data must still fit beside the reserve, so a pool that has lost a server is called full as before.
A pool that keys alone have filled keeps its old verdict too, and the tests of full pools are unchanged.

**Cost.** Stewards have one more counter, `ids_taken`. A pool that takes many ids and is full for another reason, such as records that pack badly, says `TRYAGAIN` for up to 75 s before it says `OOM`.

**Left.** The leader does not know of `--remember-ids`, so with a longer memory such a pool is `Full` after 75 s. A new leader counts the ids from nothing.

## A longer memory, a new leader, and a pool that is not yet crowded

Date: 2027-01-09

The search for a test of the longer memory found three ways to `OOM`, and two of them need no flag. Each row is eight seeds of the simulator, with only its own fix switched off.

| Script | Cause | Fix | Runs in which spends got `OOM`, before and after |
|---|---|---|---|
| Ids are kept for 300 s, and spends go on for 260 s. | The leader stopped waiting for ids after 75 s. | Stewards count `id_seconds`, from which the leader has the mean memory. It waits a quarter longer than that. | 7, 0 |
| The leader crashes while ids are rationed. | Its heir had seen no segment of ids taken. | A member's first report brings all the ids that it has taken, if it still has young ones. | 2, 0 |
| Spends fill the pool slowly. | Open segments took the room within a segment of the limit for new keys. The pool was not crowded, so nothing sealed them before the verdict. | While ids are to go, that begins a segment sooner for each steward. | 2, 0 |

**Wrong guesses.** Our first test of the longer memory failed, and failed the same with the fix. It had met the third case. With a memory of 120 s, no run of eight showed the first.

| Option | Verdict |
|---|---|
| Each report has the node's memory in a field. | Built first, and not kept. The counter tells the same by the path that `ids_taken` takes, and its rate is about the number of ids that a steady load leaves. |
| Put the verdict off in any pool whose ids are to go. | Not built. A pool that is full for another reason, far below the limit, would stay `Tight` for as long. |

**Tests.** The last three in `tools/sim/tests/simulate/space.rs`.

**Cost.** The fix gives `TRYAGAIN` in place of `OOM`, and adds no room. While such a pool is `Tight`, all puts wait, and with a longer memory that can go on for longer. Up to 12,300 writes of a run got `TRYAGAIN` for that.
A new leader waits a whole memory, however old the ids are.

**Left.** A node that restarts counts its ids from nothing, so a new leader does not learn of those. In the closing phase of some runs, after a server's loss and the deletion of every key, the pool was `Full` for up to five maps with a third of it live. That was not traced.
