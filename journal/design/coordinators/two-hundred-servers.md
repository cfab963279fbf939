# The coordinators with 200 memory servers

Date: 2027-01-10

## The problem

The run at full size needs about 190 servers. [The last measurement](work-follows-change.md) of that used a model in one process, which has no Raft, no stamps and no sockets.
So we ran it in two other ways, both on 12 to 16 cores of a Xeon VM whose other cores were overloaded. All figures are from single runs, and but for the first from the tests' build.

- **Real processes:** 190 servers with `--no-prefault`, 65,536 shards, and 10 or 40 generators. Idle, the leader took 48% of a core and a follower 14%. In a load they took 57% and 39%, at 28 entries a second.
- **The rehearsal:** real coordinators, with stand-ins for 200 servers and 40 nodes, and 200,000 segments. [The internals](../../../docs/internals/coordinators.md#size) have its command.

## What was found

| What | How it showed | Change |
|---|---|---|
| The search for better homes of tables went over every server for every shard. | It took nearly all of the leader's deciding thread, and there were 14 entries a second. | It searches only for a table that could gain, and ends a turn after 50,000 looks. |
| Raft's own copy of the state was changed on Raft's thread. | Forming cost an election or two, and one or two evictions. | Entries are applied on another thread. Four later runs formed with no eviction, in 2.7 to 4.8 s from the first node's start. |
| A restart replayed up to 4,096 entries, which may hold 100,000 allocations. | A follower served again after 7 to 9 s. | A snapshot follows each 0.5 s of applying. With the next row, it now takes 0.4 to 0.7 s. |
| Counting the supply took five passes and four sorts, and choosing a twin's server did that for every server. | Half of the time of the first seconds after a server's death | One pass, and no count for each server unless room is short. Followers' busiest second then fell from about 170% of a core to 80%. |
| The end of each stamp's visit copied the list of servers, and went over it several times. | Over a third of Raft's thread in a load | The notes are shared, and a visit looks only at its own server. |
| Each entry stamps each server, which is 7 ms of each coordinator's time. | Followers took 65% of a core at 77 entries a second. | Entries are 125 µs apart for each server. Followers take 48% at 35. |
| Each server got 11 new connections a second, and each tick of the probes was quadratic. | Most of an idle coordinator's time in the kernel | The leader makes 200 probes a second of steady servers, and each coordinator 100 dials. |
| Every member proposes the sweep of every server after an eviction, in the same queue as the recovery's steps. | By reading: 400 members overflow that queue. | Each sweep is queued once. |
| Finding the largest server was quadratic, at every tick. | About a fifth of the leader's deciding thread in a load | Servers that are alike are counted once. |
| Posting a watermark was quadratic in the servers. | 9% of an idle steward | Its list is in the servers' order. |

Rows that give no figure after the change were not timed alone. Halfway through these changes, real idle processes showed 22 to 32% for the leader and 7 to 11% for a follower.

## What the rehearsal shows now

| | Two runs |
|---|---|
| Segments handed out, at most | 1,370 and 1,610 a second, where a load of 4.5M keys a second needs about 110 |
| At the peak rate, with 100 to 130 segments a second | The leader takes 76 to 79% of a core over its four threads, and a follower about 50%. |
| A new member has the map, and a lease | After 0.25 to 0.5 s, and 0.4 to 0.9 s |
| A node dies, alone or with a server or the leader too | Every stand-in has its shards after 1.2 to 1.5 s, and in the noisier run 1.8 to 2.3 s. |

With real processes, a node and one of 190 servers were killed under light traffic. Updates had a p99 of 0.83 s in the next two seconds, and 293 failed. No other node was evicted, and a sample of a million keys read back right.

## What is not settled

- **The rehearsal ends by failing its own check, that no live node is evicted.** Two of four runs evicted stand-ins while the pool filled, and all that got as far as the crowd did there, up to 32 at once.
  In the runs where we looked, each was one of the 40 that share a lock, and none of the 400 that do not. So we suspect the stand-ins, but have not shown it.
- **400 members that join at once** had their leases after 10.5 s in the last run. Two earlier runs, in which each kept a whole map, did not get there.
  400 real nodes joined in about 16 s beside four servers, but saturated their 12 cores, and were evicted again and again. On the same cores as the coordinators they starved those, and a recovery stood for over 30 s.
- **An idle member still costs 2 to 3% of a core,** and 7% with 190 servers, since it keeps a heartbeat on every link. It also names every server in its report to each coordinator, ten times a second.
- The planner still goes over all shards ten times a second under load, which is a tenth of a core.

## Not taken: fewer witnesses

Stamping only 15 of the servers would make an entry's cost independent of the pool. But those 15 must lie in several racks, and may change only as servers leave, or a stale folder could read a majority that no longer counts.
Labels change without that. Pacing the entries bounds the cost with no change to that protocol, and delays a move or an allocation by up to 21 ms.

## The circle of files

The group and the watch over servers lay in the leader's folder, though followers, the cleaner and repair use them. They now have folders of their own, and what coordinators compare of their groups has a file below the leases.
