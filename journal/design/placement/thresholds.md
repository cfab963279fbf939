# The coordinators' timings and thresholds

Date: 2027-01-08

[Coordinators](../../../docs/internals/coordinators.md) gives the design. This entry has its timings, thresholds and limits, as they stand in 0.4.0.
It uses the [code's names](../../../docs/internals/glossary.md#names-in-the-code). Short paths are in `crates/control/src`.

Some waits are longer than a leader may last, such as those for a stuck recoverer or cleaning round. Every coordinator times them from the log (`ages.rs`),
and hears the stewards' surveys (`stock/mod.rs`). A new leader carries them on, but watches for 0.9 s itself before it gives anything up.

## Eviction

| A node is evicted when | After |
|---|---|
| No majority of the coordinators hears it. | 500 ms |
| The same, before its first renewal. | 1 s |
| The same, when most nodes fall silent together. | 1.5 s |
| It is outside the group, and has a duty that only eviction ends. | 350 to 700 ms outside |
| Its links work, but it holds up a barrier. | 0.9 s, or 5 s if it waits for a server or most nodes are late |

A coordinator that hears no node at all blames none, and time in which it was itself paused does not count.
A leader that was cut from the other coordinators evicts nobody for 250 ms after it hears them again, since it may have been deposed.

Another node recovers the evicted one. The recoverer is replaced if it is evicted too, reports that it is cut from the pool, turns [late](../../../docs/internals/coordinators.md#late-parts), or shows no progress for 2 s, and that time doubles with each replacement.
The shards are then dealt out to the group by load and by room for their tables.

## The group

One rule covers every set of cut links (`leader/group/`). The *group* is a set of members that reach one another, the memory servers in use,
the leader and a majority of the coordinators. Only the group is given work.

Links are pinged every 200 ms. Between two nodes that have no shards that is 5 ms for each member, if it is longer, until one of them misses a steward
(`node/src/channel/heartbeat.rs`). Each node reports a link to a node or a coordinator that has been silent for 400 ms, and one to a
memory server after 200 ms. Two nodes that take no shards need not reach each other. From those reports, the group is chosen in two steps.

1. **The servers to do without.** Each member proposes the servers that it misses. The proposal that makes the least data unreadable wins.
   Among equals, giving up one more server has to at least double the group.
2. **The members.** The group is the largest set that reach one another. The search for it stops after a few milliseconds with the best that it has found,
   which matters only with scattered cuts among well over 40 nodes. Between a steward and a node without shards it keeps the latter,
   because a steward's shards can move and the other's callers cannot.

The streams of `dump` and `load` are *guests*, and have no say in either step. A link counts only once [long packets](../../../docs/internals/formats.md#the-handshake) have gone both ways on it.

A member that stays outside is evicted if it holds shards or cannot confirm barriers. That takes 350 ms if it is cut from a node, 500 ms if from coordinators, 550 ms if from the pool,
and 700 ms if from too few servers to stall its shards. So a cut stalls a shard for under 1 s, and a second cut at its next steward leaves the sum under 2 s. Its next incarnation gets no duty until it fits in again,
for 500 ms if it was cut from coordinators, so it is evicted only once. Meanwhile it serves the keys that it can reach. A link gets up to 900 ms if its other end, while left out, has just regained a peer. A stall at either end also silences a link, so a node that was lately stalled gets more time. A group that works is given up for a better one
only after the better one has lasted for 1.4 s. Once repair has emptied a server that the group does without, a second server may be given up
to admit more nodes, and that can evict members once more.

A node that is evicted with shards twice within 30 s is put on *probation*, since some faults show only under work. It gets no shards or recoveries until it has been
in the group for 5 s without a break, unless no other node can take them. Each further such eviction doubles that time, up to 160 s. A node is known by its address.

Every coordinator works out the group that it would have as the leader. A new leader therefore need not wait for evidence, and a leader hands over
when another coordinator would have a better group.

## Memory servers

Nodes report a server that has been silent for 200 ms, and the leader also probes each address every 200 ms (`leader/servers.rs`, `leader/probes.rs`).
A server that has lately had a queue gets twice that queue's time on top, up to 600 ms.

| State | When | Effect |
|---|---|---|
| Down | The group does without it. That waits 800 ms if the nodes' reports are missing, split or against most servers, and 1.6 s while one node after another regains it. A [late](../../../docs/internals/coordinators.md#late-parts) one is set aside at once. | No appends go to it, and its tables turn [stale](../../../docs/internals/recovery.md#stale-tables). |
| Up | The group has heard it for 300 ms. | Its segments count again, and its stale tables catch up. |
| Gone | The nodes have lost it and a new incarnation answers in its place, or an operator removes it. | Its replicas leave the map, and the new incarnation is added as an empty server. |

A server is known by its incarnation, which it draws at random when it starts. If a new incarnation answers at the same IP address and port,
the old one is gone at once, or after 3 s if it held last replicas. If the server's name leads to another IP address, the old one is gone after 3 s,
but never while it holds last replicas. A server that answers for 3 s at another listed address, and not at its own, is followed there with its data.

A server that is told to stop says so through [a word in its region](../../../docs/internals/formats.md#the-region), which the probe reads.

### Readiness

A server's `/ready` raises a word in its region, and the next probe reads that question. The leader answers no at once if the map shows a missing, stale or damaged replica.
It answers yes only after every server has answered a probe, and the log has taken an entry, that began after it heard the question (`leader/muster.rs`). The entry shows that it still leads.
Another probe writes the answer. `status --check` waits for the same evidence, and also for a renewal from each node and a roll call with each coordinator.

## Placement

The leader plans every 100 ms from the nodes' reports (`planner/`). It only gives advice, and each shard's steward
[carries out the move](../../../docs/internals/architecture.md#moving-a-shard).

### Stewards and reserves

A node sends a frame to each steward that its requests touch, so fewer stewards mean fewer and fuller frames. Of N members that can take shards,
1.5√N get some, rounded up and at least 10. That is 10 of 40, and those with the largest budgets go first. The others are *reserve nodes*, or reserves (`planner/reserves.rs`). A reserve becomes a steward in these cases:

- A steward dies, drains, is left out of the group or turns slow.
- The stewards' budgets, less the largest, are under four thirds of the index.
- The stewards stay over 70% busy for 3 s while the reserves are under half of that, or clearly less busy while writes are refused. A quarter more are then called.

The set of stewards never shrinks by itself.

### The planner's rules

| Term | Meaning |
|---|---|
| Load | The lookups that a steward answers without granting a copy, plus four for each record that it writes. |
| Busy time | The share of time in which a node works or is kept from working. Time in socket calls is left out. |
| Pressure | Load, weighted by the busy time that this node needs for a unit of work. A slow node so settles with less load. |
| Par | The mean pressure, or that of a node which is 25% busy if that is more. |

| Rule | When it applies | What it does |
|---|---|---|
| Drain | A node is draining or [late](../../../docs/internals/coordinators.md#late-parts). | Its shards go to the nodes with the fewest, the hottest first. |
| Divide | Copies and cached values have lately answered a tenth of the lookups. | It holds the index to three quarters of each node's memory. |
| Rescue | A node stays far busier than the others, or keeps requests waiting far longer. | That node gives up half of its load at a time, whatever its tables' size, and is not filled again. If the waits go on with no load to explain them, it gives up every shard, and relieves no other node until it has been prompt for 10 s. |
| Balance | A node's pressure stays clearly over par. | Its hottest shards go to the least pressed nodes. |
| Fill | A steward has under three quarters of its share of the shards, and is not pressed. | It gets its share. |
| Fit | A node has memory to spare for the index, or too little. | It owns its hottest pooled shards, or pools its coldest owned ones. |
| Rehome | One node cannot own all its shards, and another has room. | The shards move there and are owned. |
| Trade | A hot pooled shard could displace a colder one on another node. | It moves there. |

No rule moves a shard that has no table on a server that is up, unless its node is leaving. A [last index](../../../docs/internals/recovery.md#the-last-index) then goes only to a node with the memory for it.
A shard that has a bequest stays where it is.

Balancing acts at once if a node's shards differ in load as a hot set makes them. Any other excess must last for 2 s, and such moves are rationed
to a thirtieth of the shards in a minute. Unequal machines therefore take minutes to level. During an overload, or while writes outnumber lookups as in a bulk load, most rescues are rationed too.
While the typical node is saturated, a move would mostly choose whose requests are refused,
so only a hot node with at least twice the mean load is relieved.

One turn of the planner asks a node to load at most 32 MiB of tables, or one table if that is larger.

A shard is not moved for balance in these cases:

- It moved in the last 10 s, even under another leader.
- A dead node's shards await recovery.
- It has under a quarter of the mean shard's load.
- It is owned, and no other node has room for its table.
- The taker would end up about as pressed as the giver is now.
- The CPU time that it relieves in 10 s would not repay the move, which is taken to cost 0.2 ms, and 2 ms more for each MB of an owned table.

The planner has these limits:

- A shard is never split. If one shard has more load than a node's share, its steward stays the busiest.
- A move cannot relieve a node of its own callers' work.
- Pressure knows nothing of the network. Only a node that is late loses shards for its links.
- Whether to own a table depends on its requests for each byte, and not on the cost of loading it.
- A new leader does not know which nodes were relieved, and may fill them once more.

`--policy` is fixed when a cluster is created, and all values but `planner` exist for comparison. `static` never moves a shard for load, `rank` follows
FlexKV's rule once a second, and `pooled` owns no shard. `cargo run --release -p hotshard-control --example placement` compares them on a model.

## Fitness to lead

Each coordinator finds its own flaws, and tells the others (`coordinator/src/fitness/`). The leader hands over to one with lesser flaws, and never offers the lead to one
with greater flaws. The worst come first.

| Flaw | Evidence | The successor must also |
|---|---|---|
| Its disk hangs | A write has taken 1 s. | |
| It cannot be dialled | Most of the others have failed to for 0.8 s. | Hear half as many nodes |
| It hardly runs | Naps of 10 ms take 60 ms on average. | Hear half as many nodes |
| It misses a server that the map lacks, such as one that is being added, or one that is told to stop | Another has reached that server for 2 s. | Hear half as many nodes |
| Its disk is [late](../../../docs/internals/coordinators.md#late-parts) | The others are a majority without it. | Hear half as many nodes |
| It misses a server that the map has | Another has reached that server for 2 s. | Have as good a group |

One that fails to take the lead is passed over for 250 ms, and for twice as long each time, up to 30 s.

Elections use links that are already open (`peer/spares.rs`). Coordinators that are far apart campaign in the order of their ids, two round trips apart (`turns.rs`),
and send entries without waiting for the answers to those before (`peer/pipeline.rs`).

## The measure of lateness

| Step | Rule |
|---|---|
| Timing | Answers are averaged in rounds of at least 50 ms and one round trip. The middle one of the last three rounds counts, so one stall does not. |
| Reading | A part is late if it takes three times as long as most of its peers, and at least a *slack* longer. The slack is 4 ms for links and 25 ms for disks. Where half of all are slow, none is late. |
| Verdict | A part is condemned after 200 ms of lateness. A delay under ten slacks must last longer in proportion, and promptness makes up for lateness at an eighth of the rate. |
| Release | It must stay under half of that delay for 3 s. Each relapse doubles that time, up to 192 s. |

Each node times its frames to each server, those that are down too, and reports that to every coordinator. A server's time is what most nodes see,
and a node's is what it sees of most servers. A slow observer so condemns only itself. Each coordinator times its own syncs,
and writes once a second if it is idle.

A queue that a part's own work explains condemns nobody. Nodes spare a late server, so the nearer its traffic stays to the usual, the less its lateness counts. The same goes for a node that carries up to twice the usual,
and one whose delay two of its own turns explain is not blamed at all. The [planner](../../../docs/internals/coordinators.md#the-planners-rules) relieves such nodes.

## What follows

| Part | On a node's own reading | On the verdict |
|---|---|---|
| Memory server | Reads, appends, proofs and a recovery's copy go to other servers. | The [group](../../../docs/internals/coordinators.md#the-group) does without it, so it is down and its tables are rebuilt elsewhere. |
| Node | | It gives up its shards and recoveries and gets no new ones, unless no prompt node takes shards. It stays a member. |
| Disk | | Its coordinator campaigns after the others, and [gives up the lead](#fitness-to-lead). |

Only one server is set aside at a time, since the pool need not have room for the loss of more. Two others must be up and not draining, and it must hold no last replica.
It is therefore used again if another server is lost before repair has emptied it.

## A slow disk that the majority needs

An entry commits only when a majority has synced it, so nothing can spare that disk. A failover then waits for these syncs in a row.

| Syncs | For |
|---|---|
| 2 | The vote and the new leader's first entry, if the leader has died |
| 2 | The start of the eviction, and its end, which on such a disk brings a segment for the tail's copy |
| 2 | The decided tail, and the dealing of the shards |

The leader keeps other entries from coming between them. With syncs of 25 ms or more it sends one entry at a time, and waits an eighth of a sync for the answers to the last, or until the next step of a sole recovery has come (`control/src/leader/batcher.rs`).

## Limits

- A node that is slow only towards the coordinators is not found late. One that is slow towards other nodes [now is](../../bugs/placement/slow-only-towards-nodes.md).
- A late node still has a part in each barrier.
- Where a late server cannot be spared, each write to one of its tables bears its delay. From about 200 ms on, writes can be refused or end as `UNKNOWN`.

## Timings and bounds

| What | Value |
|---|---|
| Raft's heartbeat | 30 ms |
| Silence before an election, which begins with a pre-vote | 200 to 280 ms |
| Pause before campaigning again, so that elections finish on slow disks | 3 to 6 times as long as the last vote took to write, and at least two syncs of the slowest disk that a majority needs |
| Gap between log entries that only open and seal segments | 5 ms, while the pool has room |
| Unsent bytes for one node, before its link is closed | 4 MiB beside the largest message |
| Changes kept for nodes that are behind, before they get the whole map | 256 KiB, or the size of the map if that is more |
| Silence before a node's link is closed | 5 s |
| Connections | 2,048 |

These commands measure commits and elections, real coordinators with a map of the full size, and the same map on a model.

```sh
cargo test -p hotshard-coordinator --test processes measure:: -- --ignored --skip fixture --nocapture --test-threads 1
cargo test --release -p hotshard-coordinator --test processes full_size -- --ignored --nocapture
cargo run --release -p hotshard-control --example full_size
```
