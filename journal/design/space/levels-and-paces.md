# The levels and paces of cleaning and repair

Date: 2027-01-08

[Space](../../../docs/internals/space.md) gives the design. This entry has its levels, paces and exceptions, as they stand in 0.4.0. [A queue](../log/victim-queue.md) has since replaced the rounds.
It uses the [code's names](../../../docs/internals/glossary.md#names-in-the-code).

## Cleaning rounds

Victims are taken from the stewards in turn, so that each has about as much to move. A segment that is over 90% live is not cleaned for space, except in a shortage of a crowded pool.
A round that makes no progress for 5 s is abandoned, and a new one is planned. That takes only 1 s if the round lacks space or cannot read a victim.

A steward fills separate segments with hot keys' records, with other new records and with those that it moves. The records in one segment then tend to die together.

### The inventory

A steward knows both from its *inventory*, which follows each change that it publishes (`steward/log/inventory.rs`). For each MiB of a segment, that has a count of the live bytes and a list of the live records.
The lists take about 15 bytes for a key. If memory is short, the densest segments go without, since they are cleaned last.

The inventory may hold too much, but never too little. So a shard is clean once the victims' lists are done. A steward *walks* an index only in these cases (`steward/upkeep/clean.rs`).

| Case | What it walks |
|---|---|
| A shard has come since the last round. | That shard |
| A victim has live records and no list. | All shards |
| Over a twelfth of the inventory belongs to shards that have left. In a full pool, in a round with no victims, or in a shortage if the index is small, any of it does. | All shards |
| A shard has damaged slots, former tables or lost tables, or a loss is being accepted. | All shards, in each round |

Neighbouring records are read together, and each is logged again if its slot still points at it (`steward/upkeep/moves.rs`). A key has one change in the log at a time, so a later write has the higher version.
A record goes by way of its key's queue instead if it is over 4 KiB, damaged, expired or has ids, if its key is being written, or if its shard's index is not in memory.

## Levels of free space

Free space is counted in segments that can have two replicas in different [domains](../../../docs/internals/space.md#racks-and-sides), on servers that are up and not draining. So a domain with more room than all the others
together counts only as far as they can match it. A server that is using up its part of the reserve ahead of the others is chosen last,
so that the reserve outlasts any one server.

| Free space falls to | What happens |
|---|---|
| The low mark | Cleaning rounds run while clients write. |
| The reserve | Puts wait for the cleaner (`Tight`), or get `OOM` if cleaning cannot help (`Full`). |
| Halfway from there to the deep reserve | Tables and copies of tails get no more. The rest is for deletes and cleaning. |
| The deep reserve | Rounds move next to nothing, so that the rest is left to deletes. While a server is down, this level is halved. |

These are the levels in segments, for N nodes that have an index budget and a pool of C segments. The *lead* is the free space with which a round should begin.

| Level | Size |
|---|---|
| Deep reserve | 4 + N, and at least 24, but at most C/12 and never under 2 |
| Reserve | The deep reserve, plus 8 + N + C/100, but at most C/5 more |
| Lead | One second of clients' writes, from C/100 to C/8. It is raised toward the size of the reserve, and to C/20 while repair needs room. |
| Low mark | The reserve, plus 1.25 times the lead |

The pool is never `Full` while a table is stale, while fewer than two servers are usable, or in the first 3 s after a server goes down.
Nor is a crowded one whose live data should fit, within 75 s of when ids last filled a segment.

Cleaning needs slack, so growth stops before the reserve is reached. The *ceiling* for live data is 90% of the room that is left
beside the reserve and each steward's three open segments. Nodes that are away may come back, so an nth node counts for as long as the cluster had that many, from 15 s to an hour, and those of `--nodes` always do (`tenure.rs`).
The pool is `Crowded` when only the [room for ids](../../../docs/sizing.md#ids) is left under the ceiling.
Stewards then refuse writes that add a key or make a value longer, unless the value stays within 20 bytes, as a counter does.
That ends 2% below the limit. The leader needs a moment to say so, and stewards therefore take at least 0.5 s to fill the headroom with new data, though each may add 24 MiB a second. [Operations](../../../docs/failures.md#when-the-pool-fills) says what users see.

Ids, more nodes or fewer servers can still take a crowded pool further. These steps keep it from turning `Full` (`control/src/cleaner/crowding.rs`).
Ids may take their room, and past the ceiling three segments for each steward, within the room that is left beside the reserve and the open segments.
Past the limit for new keys, a shortage cleans segments that are up to 98% live.

| Live data has taken | What stewards do |
|---|---|
| None of what ids may | They write a record again once all the ids that it got in a crowded pool may be forgotten. |
| Half of it | They keep one open segment with room, and not three. The map calls the pool *packed*. |
| All of it | They ration new ids (`steward/write/ids/ration.rs`). |

`room_after_loss_bytes` and the check of a drain use the ceiling for the other servers, less what repair keeps free. They also ask whether each large table has a place.
The leader calls a drain off if fewer than two other servers are usable, or if it has stood still for 2 s and no longer fits.

## Racks and sides

The map gives each server a *domain*, and two replicas always go to different ones. A domain is a rack, or a server that has none. Every count of room goes by domains (`pool/supply.rs`).
Replicas that share one count as a single replica for repair, so a new label moves them.

Racks are *waived*, and each server is its own domain, in these cases (`leader/last_rack.rs`, `cleaner/racks.rs`):

| Case | It ends when |
|---|---|
| The usable servers are all in one rack, and two of them have answered since. | Another rack is usable, and the next case does not hold. |
| Something needs repair, racks cost room, and the live data has 95% of the room that they leave. | They cost no room, or the live data is under the ceiling. |

Each server also has a *side*. The coordinators deal the sides so that they halve the pool and each rack, and change as few as they can when a server comes, goes or is labelled.
Sides are only a preference, on which no answer depends. Among servers that suit a segment or a table equally, its second replica goes to the other side, unless that side has had more than its share.
So an odd pool still fills evenly, with some pairs on its larger side. Once the sides are even and all is calm, such pairs are moved.

## Room for ids

Ids count as live data, and new keys leave room for more of them. That is 32 MiB and a hundredth of what the pool can hold, but at most an eighth of it, and somewhat less if it holds between 24 and 56 segments.
Ids may also go past the limit of 90%, by three segments for each steward or up to the whole room if that is less. In a small pool, writes can slow down then, since cleaning moves more.
Once a crowded pool has used all that up, each steward takes new ids only as fast as old ones go, plus one segment of them in 72 s. The rest get `TRYAGAIN`.

A key with more than about 22 live ids also costs its steward 10 to 20 bytes for each. That comes out of the node's budget, ahead of cached values and copies.
Ids may take half of the budget at most, and only what the index leaves. The metric `hotshard_node_id_bytes` shows their use.

## Pace

The map shows the *headroom*, which is the number of free segments above the reserve. Each steward paces its part of a round to end when half of the
headroom that the round began with is used, or up to two thirds if the victims are dense, and speeds up if it falls behind. Cleaning so follows the rate of writes, and under load each
round begins as the last one ends (`steward/upkeep/effort.rs`).

| Pace of one steward | Records of 400 bytes a second | MiB a second of large records |
|---|---|---|
| The least. In a round for space all stewards share it, unless the round would then take over 2 s. | 31,000 | 32 |
| Making room for repair, by the time that requests leave | 62,000 to 500,000 | 64 to 512 |
| The least while puts wait | 500,000 | 512 |
| The most | 2,000,000 | 2,048 |

These paces hold while the links have room. The relocations under way are bounded by what ended in the last 50 ms, and have a quarter of that while writes wait
for the log, or half if the free space calls for it (`steward/upkeep/share.rs`). The bound is at least what clients stored in that time, from 48 to 128 KiB.

Cleaning that the free space calls for may also have what its pace moves during one relocation, counted as at most 250 ms. That is two to six times what clients store.
Five relocations' time is taken off the time for a round's work, up to two thirds of it.

A steward is *late* once more of its work is left than of the headroom, at the earliest with half of the headroom left and at the latest with a quarter. It then walks before it moves, and says every 100 ms which victims it has emptied.
If all stewards that are not done are late, the round [ends early](../log/cleaning-late-stewards.md). That must gain a segment, or half of the round's gain if they have most of the shards.

`cargo run --release -p hotshard-control --example cleaning` runs this policy against model nodes, and prints its cost at several levels of fullness.

## Repair

The map drops a twin if its segment is whole again, freed or out of reach, if its server is no longer usable, or if its copier is evicted or has written nothing for 2 s.
A dropped twin and a replaced replica are [used again](../../../docs/internals/space.md#when-memory-is-used-again) like any extent, so a late copier or a reader with an old map does no harm.

A twin is adopted only if every batch and record passed its check, up to the end that a footer gives. Otherwise the segment is marked as *flawed* and made a victim,
since only stewards know whether the [damage](../../../docs/internals/damage.md#records) matters. So are the segments of releases up to 0.2.0, which have no footers.

| What | Its bound |
|---|---|
| Copiers | Four for each server. Stewards copy only while the other members are fewer than the servers. |
| All twins | One for every eight blocks that they may take, and at least four |
| Twins of one copier | Eight, each read and written in pieces of 64 KiB |
| A copier's rate, by its thread | From 1 GB/s when it is idle, down to 32 MB/s when it was 60% busy in the last millisecond |
| A copier's rate, by the links | Its share of four pieces for each server, in the time that requests queue at the source or the target |
| Room | Above the reserve, twins leave as much again or one second of clients' writes, up to C/24. When all servers are usable and there is nothing to clean, they may go down to the deep reserve. |

Dead records are copied too. The low mark therefore rises by the room that the twins will take, and in a pool at that mark repair goes only as fast as cleaning makes room.
Those rounds also take the segments that need repair and are mostly dead. A steward that is over 60% busy cleans at 62,000 records a second, and one whose own callers wait at the least pace.

Stewards rebuild the tables that are short of a replica by themselves.

Repair can make the tables that it rebuilds half as large again, so the loss of one of 12 memory servers can add a twelfth to the index.

## New servers

A server that is added or restarted starts empty. If it has under 80% of its share of the live records, cleaning rounds fill it to 95%.
The leader also has shards rebuilt, until each server's tables and primaries are at least 85% of the fullest server's for its size
(`control/src/leader/tables.rs`). Both happen only while all servers are up and nothing needs repair.

## Room for large tables

Segments are placed from the top of a region on a fixed grid, and tables from the bottom. To grow, a table needs one free run on each of two servers.
To be repaired it needs one, on any server but that of its other replica. Cleaning scatters the free space, so a table that is larger than a segment may find none.

The leader then sets aside a *site* for each run, which is a range that no new segment gets (`control/src/cleaner/sites.rs`).
If a site's free blocks would take all the headroom, its upper part is set aside first. Cleaning rounds empty the sites at the pace of repair, and the tables take them.
A site cannot include a table, or a segment that is damaged or kept. It includes open segments only if it must, and their writers then close them.
Sites are given up when no table waits, when the live data leaves no room for one, or when cleaning needs their free blocks.

Kept segments can cut up every range that would do, so a table that takes a large part of its region may have to wait for its server. [Sizing](../../../docs/sizing.md#shards-and-segments) says how many shards avoid that.
