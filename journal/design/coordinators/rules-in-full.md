# Which coordinators count, case by case

Date: 2027-01-08

[Who counts](../../../docs/internals/who-counts.md) gives the design. This entry has every case and limit, as they stand in 0.4.0.
It uses the [code's names](../../../docs/internals/glossary.md#names-in-the-code). Short paths are in `crates/coordinator/src`.

| Word | Meaning |
|---|---|
| Run | One life of a coordinator's process. |
| Seat | A listening socket, in one network namespace of one boot of a host. Only one process has it at a time, which is not true of an address. |
| Claim | The seat that an id last took. Every coordinator stores the claims, and passes them on with the era. |
| Heir | A run in the seat that its id has claimed. Its predecessor is dead. |
| Fork | What Raft adds to a log while a takeover waits for the pool. |

## Who may vote

A run votes, acknowledges entries and grants leases only after both of these.

**Its predecessor is dead or shut out** (`seat.rs`).

| The run | What it does |
|---|---|
| It is an heir. | Nothing. |
| Enough others have [answered](#restarts), and most coordinators are heirs. | It makes a claim in a new era, has a majority store both, and marks the era in more than half of the servers. If it cannot reach those, the first coordinator that does begins the era. |
| The pool answers for those that are away, or most coordinators are not heirs. | The same, but it cannot do without the mark. It then waits 3.5 s for the old leases. |
| It is one of a majority that have new addresses, or new seats and empty folders. | It [takes over](../../../docs/internals/who-counts.md#takeovers). |

A coordinator that knows a claim has no dealings with a run that began before it in another seat. That run exits when it hears of the claim, so it never learns the era.

**It knows a bound on all that its predecessors decided** (`restart.rs`). That bound is its floor. If a majority has run on, their answers give it.
Otherwise any folder may be an older copy, so the newest log among the answers must also reach every stamp that the run can read.
A run that reads under half of the servers waits for a majority that has done better, or begins a [takeover](../../../docs/internals/who-counts.md#takeovers) if most coordinators are in the same position (`blind.rs`).

An entry can be stamped and never committed. If the only folder that had it is then lost, the coordinators cannot tell that from a loss, and they wait.
They go on if a majority is vouched for, since one of those would have a committed entry.

A server that is down and holds nothing is left out when servers are counted, unless it has become so only in a fork. One counts as stamped if another process answers at its own IP address and port,
since nobody can read it again. A name that leads elsewhere proves nothing.

## Who may lead

A run leads if a majority of runs that may vote has elected it, and its log reaches each voter's floor. A fork is never part of the floor of a coordinator outside it.

## Who may write a stamp

| Write | Who | Unless |
|---|---|---|
| A term or an entry | A run that may vote, and has stored it | The stamp has a later era, or the run's takeover is pending. |
| A new era that shuts others out | A run that has just read more than half of the servers | The stamp has an era that the run has not heard of, or an entry past the newest log that is not a fork. |

A stamp covers nothing for a run whose era is earlier. So a run that is shut out decides nothing more, and grants no lease after 3 s. It stops leading once it has seen that era.
The word of all the others stands in for a stamp only if they count the run, and it has tried the pool in the last 3.5 s.
After a pause of 3.5 s or more, their word counts for neither stamps nor leases until the run, or a node for it, has read half of the servers.

## Takeovers

Newcomers that are a majority check the stamps and raise the era before Raft starts (`takeover.rs`). If they cannot reach the pool, they note where the log ends and start Raft anyway,
because the map may have to say where the pool is. The takeover is then *pending*. These begin one too, while no majority has run on:

- A single newcomer that reaches under half of the servers.
- A majority that reaches under half of them, unless it is vouched for. If most coordinators are not heirs, exactly half is also too few.

Any coordinator can end it, by checking and marking the servers of the fork's map. Either all of them must answer, or those that do not must be fewer than those with an entry in their stamp.
A server that was added in the fork has none, so adding servers gives no majority. After a power cut, the fork replaces each server that has restarted at its own IP address and port, and all answer.
A new process elsewhere under a server's name replaces nothing in a fork. A server that was down and empty before the fork need not answer, unless it has been up since.
Meanwhile `accept-loss` gives no server up, drains are called off, and `remove` is refused, even with `--lose-data`.

While a takeover is pending, its coordinators serve no node and stamp nothing. They exchange votes and entries only with those that noted the same end.
A coordinator that starts with more of the old log begins a takeover of its own. Each of the others then empties its log, keeps the rest of its folder, and starts again within the same process.

## Limits

- A process at a server's IP address and port is taken as proof that the server is gone. If two hosts have that address, on either side of a cut, both sides of a takeover may serve.
- 0.2.0 did not store where a name led. Until such a server has answered this release, `remove --lose-data` of it in a takeover rests on the operator's word.
- Heirs that all answer go on with exactly half of the servers, so that a pool of two can lose one. They miss that every folder is stale if only the other half shows it.
- If no coordinator reaches the pool when one is replaced, only the others' folders shut its predecessor out until one does.
- A coordinator that has not yet heard that a server was removed, or is down and empty, still counts a stamp there. The next roll call tells it.
- A power cut of the pool takes the stamps with it. Until the map has the new servers, a coordinator that restarts needs all the others, or `--vouch`.
- If all coordinators are started again from copies of their folders while all the originals still run, the originals stop only once they or a node read the pool.
- Two clones of one running virtual machine have the same seats.

## Stamps

Each memory server holds a *stamp*, which has the coordinators' era, the latest term in which one voted, and the latest entry that one acknowledged (`coordinator/src/stamps/`).
A coordinator gives no vote and acknowledges no entry until half of the servers have a stamp that covers it, or every other coordinator has stored it.
Nodes write the stamps for a coordinator that is cut from the pool. More than half of the servers and any one coordinator so show a bound on all that was decided.

A stamp with a later era than the writer's covers nothing. A damaged one counts for nothing, and is written again.

## Restarts

A coordinator never assumes that its folder is current (`coordinator/src/restart.rs`). It asks the others, and takes the newest term and the end of
the newest log from their answers. That end is its *floor*. It does not vote in that term, it votes for no log that ends below the floor, and it grants no lease
until it has applied that far. A committed entry so survives as long as one coordinator that stored it keeps its folder. A new cluster is created only if every folder is empty.

The answers must include a member of every majority that the coordinator's earlier run could have been part of. That takes both others of three, or three of
the four others of five. [The journal](coordinator-restarts.md) has the argument. A single coordinator has only its own disk and the stamps.

A bare majority is enough if one of its logs reaches the stamps of more than half of the servers. The coordinator must then be at the address where it last served,
and its earlier run must be dead or shut out. [Which coordinators count](../../../docs/internals/who-counts.md) has the rules for that, and for when the answers too must reach the stamps.

For each id, only the process that answers at its address counts. One that has been replaced has its calls refused, and exits as soon as it reaches
another coordinator. It cannot keep a node's lease alive either, because no coordinator's leases run more than 600 ms past its last confirmation by the others.
Of five, that takes two others.

A change of address is stored by a majority, and passed on with the roll calls (`coordinator/src/lineup.rs`). Each coordinator also stores the socket at which
the others last served. While a majority has both a new socket and an empty folder, it stays in `asking` unless a survivor is vouched for.

A replaced majority needs no other coordinator, so the pool shuts it out (`coordinator/src/era.rs`). Each coordinator with a new socket raises the *era*,
which all mark in the memory servers. A coordinator gives nodes no lease and no map once a server has shown a later era. It also gives none unless, in the last 3 s,
all the others have confirmed it or half of the servers have shown no later era. Nodes read the era for a coordinator that is cut from the pool.
Newcomers that are a majority mark more than half of the servers, and then wait 3.5 s. They mark no server whose stamp is past their log, and serve no node while there is one
(`coordinator/src/takeover.rs`). So if the old majority has gone on without them, it is the one that stays.

A node asks for the map only once a majority of its list has named one cluster, and never follows another.

A coordinator that is to be drained shows as drained first, and counts only the answers to roll calls that it sends afterwards. So two drains cannot count on each other.
Those answers must show a majority that reaches one another and the pool, and that can grant a lease to every node that has one.
A leader that is told to stop hands over to the serving coordinator with the longest log. A drained coordinator campaigns only after 3 s without a leader.

## What an operator sees

One that restarts asks the others how far the log goes. If a minority of them is away, the memory servers answer in their place. That works if it comes back at the
address that it had, more than half of the servers answer, and the coordinators that run have the whole log between them. Otherwise it waits for all the others,
or of five for three that serve and include the leader. All of them may also restart together.
If most of them then reach under half of the memory servers, they elect a leader but serve no node until more than half answer, or all have restarted. After a reboot, exactly half is too few as well.
After a reboot, or on another host or in another container behind the same address, it takes 3.5 s longer unless most of the others have stayed where they were and all answer.
That is how long its predecessor, which may still run, could have granted leases.
