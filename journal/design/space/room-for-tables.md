# Room for a table in a pool that is being cleaned

Date: 2027-01-05

**The problem.** The fault check of 5d39bfe killed a memory server under 8 tables of 299 MB, in a pool that was 48% live. Segments were repaired in
6 s. The server's four tables were still on one copy after 60 s, and nothing was going to change that. No answer was wrong, but the next loss would have taken data.

A table needs one free run on each of two servers. The cleaner frees only what writes are about to need, so any pool that has wrapped is over 90% allocated,
and its free blocks lie wherever victims were. The restarted server had room, but was only one, and soon filled with segments. The docs named this as a limit of
"a nearly full pool", which was wrong: it holds for every pool that has been in use. Every earlier test had tables about the size of a segment or smaller, or a pool that had not wrapped.
With the default 1,024 shards, a table outgrows a segment at about 200M keys. Growth had the same fault as repair.

## Options

| Option | Verdict |
|---|---|
| Keep the surviving copy, and write only one new table | Not built. It changes the one reshape operation, and a server that stays dead leaves no free run at all. |
| Tables in pieces of a segment's size | Not built. It ends the problem, but a map row grows with its table, and every direct read and write-back changes. |
| Clean the lowest segments, and trust the allocator, which works from the top | Not built. A server gets segments in proportion to its free space, so it would fill the run again. |
| **Set a range aside, and clean it** | Chosen. It touches only the allocator and the choice of victims, and does nothing until a large table is refused. |

## Attempts

The model cluster had 5 servers of 640 segments and 8 tables of 75, 15% of live records, and puts that filled 19 segments a second. One server then restarted empty, or stayed down.
Each cell counts the seeds in which everything had two copies within 40 s. Only the last row was committed (0dba64d).

| Design | Restarted | Stays down |
|---|---|---|
| No sites | 0 of 40 | 0 of 40 |
| Two sites at a time, of one table each | The one seed tried | Failed the one seed tried |
| One such site on each server | The one seed tried | Failed the one seed tried |
| Each server takes its share of all short tables at once | 39 of 40 | 38 of 40 |
| And sites are given up when cleaning starves | 200 of 200, but 12,882 puts had to wait | 184 of 200 |
| And a site leaves what the running round still needs | 200 of 200, and 114 waited | 161 of 200 |
| That, looking five times as often | 200 of 200 | 176 of 200 |
| Looking twice as often, and not sparing the round while a table is stale | 200 of 200, in a median of 11 s and at most 14; 114 waited | 189 of 200, in a median of 9 s |

The one failure in 40 restarts was a deadlock of our own making. Sites took the free blocks that the running round needed, and only a round could have filled the sites.

A server that stays down is the harder case. Its tables are stale, so every new segment is kept, and those land in all the gaps within a second or two. Room that is not set
aside by then cannot be had. That is why later tables get their sites before their stewards ask, and why a site may then make puts wait.

## Sites that filled a small pool

The check of 04c57ed wrote a scenario with tables of a sixth of a region, whose server is away for 1.5 s. It failed 2 runs of 11 on `OOM`, which the code without sites never gave.

| Design | Runs with `OOM`, on 4 cores |
|---|---|
| 04c57ed | 2 of 12 |
| The pool is not called full until the sites are given back (not committed) | 1 of 12 |
| While a table is stale, sites take at most half of the spare room (75a44db) | 0 of 24 |

So the first guess, that idle sites held the room, was not the whole cause. We think that the new tables themselves took the room that the kept log needed. The model's counts are the same with the last
design. The scenario is `large-tables`, unchanged.

**That was not the cure.** The check of 003d8d4 failed the scenario again, when the server took 2.7 s to come back. The clients write about 150 MB/s, so any such pool fills in two seconds, whatever
sites leave. The fault was in calling it *full*: the cleaner counted kept segments as beyond help, though they are mostly garbage and will be cleaned as soon as the table is replaced. `OOM` told clients to
delete keys, and denied puts the wait that would have served them. Now the pool is only `Tight` while any table is stale, and only a round that begins afterwards can find it full.

| The server away for 3.5 s and its restart, on 4 cores; both ran at once | Runs with `OOM` | `TRYAGAIN` in a run |
|---|---|---|
| 003d8d4 | 12 of 12, with 42,000 to 147,000 each | 0 |
| Never full while a table is stale | 0 of 12 | 0 to 4,275 |

The price is that a pool which really is full also answers `TRYAGAIN` while a table is stale. Sites are then no longer given up for being `Full` either; in the model, 190 of 200 seeds
still repair everything while the server stays down, and all 200 once it restarts.

Puts still stop until the server is back. Only cleaning kept segments would end that, and a stale table needs them.

Sites changed the coordinators' stored state, so its format is now 2. Format 1 was never released, and such a folder is refused by name.

## What is left

In 11 seeds of 200, a server that stayed down left some table without room. In those that we looked at, the kept log then filled the pool and puts stopped. Nothing is lost, since a stale table and that
log are a second copy, and restarting the server ended it in the seed that a test keeps. Each table there is an eighth of a region. Tables in pieces would be the cure.
