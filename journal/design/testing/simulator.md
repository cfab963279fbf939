# The simulator, and what it found

Date: 2027-01-05

## The problem

Most of the protocol's rules had only been reasoned about, and a real cluster meets perhaps one bad
interleaving in a run of minutes and cannot show it twice. The node and the coordinator's logic have no
I/O, so one thread can run them all. A seed is about 6 simulated seconds and 3,200 operations.

Raft is modelled as one agreed log, because `openraft` brings its own runtime and timers. The model is
harsher than Raft in one way: a lost proposal may be committed much later.

## Random faults were not enough

The measure was how many seeds fail with one safety rule switched off. With the first set of stories,
three rules were never caught and two only once. Each needed several faults lined up:

| Rule | First stories, of 520 seeds | Later, of 1,300 | What it took |
|---|---|---|---|
| `FenceRead` | 1 | 39 | Verbs held for 0.6 to 0.95 s with the coordinators cut off. Any longer and the node drops its links; with a plain pause it hears of its eviction first. |
| `DirectReadCheck` | 0 | 11 | A node and a server cut off together. Otherwise the sweep fences the reader within about 100 ms. |
| `DecideOnce` | 0 | 6 | A batch on one server only, and a recoverer that dies after replaying. |
| `ForwardOnly` | 1 | 1 | A script: the recoverer's swaps are held until its successor is done. |
| `CommitInOrder` | 0 | 0 | A script: a segment must fill, and the steward die, in the 2 ms before a hedge. |

The other 13, of 1,300: `Barrier` 734, `EvictAfterLease` 429, `StewardLease` 426, `PairLease` 317,
`OnceOnly` 242, `Recall` 216, `FlushBeforeReshape` 138, `TwoCopies` 103, `WriteThrough` 69,
`TrimAfterReplies` 49, `PairLeaseCap` 25, `ReuseAfterSweep` 15, `TrimAfterWriteBack` 7. The first three
nearly always fail the check that one node serves a shard, which ends the run before a client sees
anything. `DecideOnce` shows as requests that are refused with no fault to explain it. So a bug as
narrow as the last two rows could still be hiding from the random plans.

## Bugs

The first 2,600 seeds gave 189 failures, 186 of them with a pool too small for its keys. Unless a
paragraph says otherwise, its fix has a script in `tools/sim/tests/simulate/regressions.rs` that was
seen to fail with the fix taken out.

### Wrong answers

**A lost key was called absent** (c67b98f). A round did not wait for a shard whose tables were both
gone, but its steward still had the index in memory. The victims' ids were reused, a slot led to
another key's record, and the lookup took that for a tag collision. Now every shard must say that it is clean.

**A scan missed a key that never stopped existing** (e256658). It dropped expired records by the
origin's clock, while the steward had just renewed the key. It now asks the steward, as lookups do.

**A scan gave one key another's value** (da14dc0). That fix caused this one. The scan asks about each
doubted key under one request id, and after a steward's death the origin took in every reply in the
decided tail, those that it had already had too. It showed once in 13,000 seeds.

### A full pool stopped for good

All of these are one cycle: cleaning needs room and every recovery done, and a recovery needs room.

**Puts took the reserve** (168d590). The leader announced `Tight` a commit after the allocation that
caused it, and a node could ask for 16 segments at once. Now the state turns `Tight` in the same version,
the reserve is handed out one segment at a time, and a round with nothing to move ends even if a log is stuck.

**Cleaning never ended** (168d590). Three records of a quarter segment fill 77% of it, so every segment
looked worth cleaning and none gave anything back. The cleaner was meant to learn that from fruitless
rounds, but forgot it whenever space touched `Ample`. A survey now counts a large record at the share of a segment that it really takes.

**Repair never used the last of the space** (168d590, 2bb79c3). It stopped above the reserve, so a full
pool stayed at one copy after a server was replaced. The first try let it go lower only while the pool
was `Full`; 60 of 200 full pools still failed, and the three examined sat just above the reserve, in `Ample`. Now it goes lower whenever
there is nothing to clean and no server to wait for. Puts could also take the new server's room
first, so they wait while the missing copies need it all. That race took about 2,000 full pools to
show, and two scripts failed to reach it, so its test is a pair of seeds.

**A batch had no segment** (3ae0112). An append is never abandoned, so it blocked the cleaner's batches
behind it, and its writes ended as unknown. A change is now logged only when there is room for it.

**Tails outgrew the reserve**, in two ways. One silent origin holds the trim mark back for 2 s, and a
recovery copied all records since (db837a7); a batch's head now also says which batches are in all tables. With a
table's server out of reach, 16 segments were really unfinished (2294d40); that is now bounded by what the reserve holds.

**The last of several recoveries had no room** (4a79c33), while the dead nodes' empty spares waited for a
round that could not end. A recoverer now frees them first. One full pool in 4,000 showed it; its test is a seed.

**A round of dead victims stalled for 20 s at a time** (a5ef7b5). They were not all dead, and the leader was
patient because it thought that nothing had to move. That fix, which has no test of its own, only shortened the wait; it blamed a shard
counted twice, on a guess. Two later seeds showed one way to get such victims (94faab7): a survey was complete once it covered the
readable tables, so with every server down an empty one counted and the whole pool looked dead. Three scripts failed to
reach it, so its test is those seeds.

A seed reaches its bug only until timings change, which is why scripts were preferred.

### Other stalls

**An unknown outcome with no fault** (c0d0de0). Stalled writes were given up from the front of their
queue only, so one that was sent again after a move waited behind younger ones, past its deadline.

Three more needed two lost servers. A recovery waited for ever for a decided tail that had lost both
copies, and blocked all cleaning (ba8eb1c). A rebuild outlived the table that it was loading, so its shard could
be neither cleaned nor handed over (b3217d2). A shard with no table cannot be pooled, so its steward could not leave if nobody
had the memory to own it (a3810ea); letting it be pooled broke an invariant of the map, so it now moves whatever the heir's budget.

## Where the simulator was changed and the store was not

- **Scans are not linearizable.** In a pooled shard a direct read can see a write that the steward's index
  does not show yet. That write is not acknowledged, so the check now allows a scan to lack it.
- **`UNKNOWN` after a crash while space is short** is allowed. With one of two servers down, or a write that has
  waited 1.6 s for room when its steward dies, there is no time to learn the outcome.
- **A table larger than a segment needs one free run**, which a full pool does not keep, so it stays
  at one copy there (seen once in 20,000 seeds). This is not fixed, and full pools are now simulated with small tables only.
- An operator calls off a drain that the other servers have no room for.
- The checker left one key undecided in 10,400 seeds, and one more in 20,000. A key now has at most 8 writes
  in doubt, and the checker may work 100 times as long. Undecided still fails.

## What it missed

A nearly full table that overflowed when it was rebuilt at the same size was rebuilt for ever (19caed0).
A test with real processes and 256 shards of 200 keys covers that. The simulator's large tables are nearly empty.

## Long runs

| Commit | Seeds | Failed |
|---|---|---|
| 5bcbb80 | 0 to 99,999 | 3: the last recovery, the race with repair, and the simulated operator losing track of a drain |
| 5bcbb80 | 100,000 to 199,999 | 2: a node that could not leave after two lost servers |
| 85dcf35 | 0 to 99,999 | 0 |
| 932f4cb | From 200,000, stopped partway | 2: the empty survey |
| 43cc41a | 0 to 99,999 | 0 |
| 99e545b | 300,000 to 314,999 | 0 |
