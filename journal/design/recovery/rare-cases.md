# The rare cases of writes and recoveries

Date: 2027-01-08

[Recovery](../../../docs/internals/recovery.md) gives the design. This entry has the rules for its rare cases, as they stand in 0.4.0.
It uses the [code's names](../../../docs/internals/glossary.md#names-in-the-code).

## Frozen clocks

A node may be stopped together with its clock, and wake up believing in its leases. So each answer rests on something that was sent after the read began.

- A steward holds referred lookups, writes and scans until it has a *proof* that it was not evicted when they came (`proof.rs`).
  It reads its fence word on both replicas of an open segment, since a recovery raises at least one of them. One proof serves all that is waiting.
- So nobody else may write until the steward has let go or is fenced. If it is evicted during a move, the heir waits for its recovery to raise the fence (`control/src/state/hand_over.rs`).
- If the pool has not answered in 2 ms, or no open segment has two prompt servers, the steward renews its lease at once. Grants from a majority are a proof too.
- Each proof brings other hosts' boot clocks, from which the steward learns how much time it has missed (`channel/missed_time.rs`). A coordinator that has just restarted shows nothing of that,
  and nor does a memory server of release 0.2.0 or earlier, whose tables are also not read directly. With grants as its proof, a request also waits for any one server's clock, unless no write that it could miss is under way.
- A reader leaves a key to its steward if it has expired by the reader's time, or may have by the latest time that a steward has shown (`format/src/lease.rs`).
- An owner's reply follows all its invalidations so far, so a grant that is still there is current.
- A slot from a table or an owner counts only if [floor words](../../../docs/internals/floor.md) that were read after it still allow the reader's map, and it is [settled](../../../docs/internals/floor.md#watermarks).

## Why an unknown write is final

A write that reaches its deadline with no reply ends as `UNKNOWN`, and it must not take effect later. That needs [one of two clocks](../../../docs/promises.md#assumptions) to run.

- Each frame echoes its receiver's clock. A write's *stamp* is the latest echo that its origin sent while the write had 1 s left. This is why a write gets at least 1.1 s.
- The steward's *cutoff* trails its clock by 150 ms, or by up to 500 ms while writes wait. A write with an earlier stamp is *overdue* (`cutoff.rs`).
  The steward sends it back, or if it is logged and unpublished, answers no read of its key. Its copies were invalidated when it was logged.
- Each frame also asks for a *read lease*. The steward grants it once the cutoff has reached the time at which the frame came, and it lasts 800 ms from the asking (`channel/read_leases.rs`).
  Any write that ends within that time is thus overdue. If a peer's lease has lapsed, the steward raises the cutoff at once, before it serves that peer.
- A direct read needs the *lease for tables*, which also waits until those writes are published. It must hold by the reader's clock, and by the server's clock in the frame that brings the buckets (`format/src/lease.rs`).
  Without it the reader asks the steward.
- A lease covers all of a steward's shards, so no lookup waits for one after a move. The heir sends back the writes that were stamped before the giver let go.
- If the steward is evicted, the decided tail of its log settles the matter. A write whose reply is in that tail has applied, and is answered when the recovery is done or its time is up. Any other never will,
  and the origin may send it to the new steward while it has 1 s left (`origin/orphans.rs`).

A write that has no reply at its deadline may wait on, for up to 1.8 s in all, since a decided tail can still give it its answer.
Each clock may be 10% off in rate, so a holder uses only four fifths of any lease (`format/src/time.rs`).

A reader whose clock stood still shows the steward no lapsed lease. But each proof reads a memory server's clock, and the steward adds what its own has missed
before it takes the request up (`channel/missed_time.rs`). A node that has missed 50 ms, or whose wall clock leaps ahead, also asks the coordinators for its lease anew.

A write's time may be up while its result is known and its tail is still being replayed. Its origin then reports that result only if it has raised a floor word in every circle to a map with that tail (`origin/orphans.rs`).
A reader that finds such a word believes none of that steward's tables.

### Ids

A key's newest ids are stored in its record with their replies, so they are replicated, moved and recovered with it. When a busy key has gathered
many, the steward moves them into a *chunk*, which is a record that readers do not see. The steward keeps a filter over each key's chunks in memory,
so that it can tell most new ids without a read. After a move or a failover, the first write with an id on such a key waits until the new steward
has read the chunks, which takes about 1 s for 24 million ids on a fast link. If the filter does not fit in memory, the steward searches all the chunks for the ids that wait, and refuses only those that are new.

A key that is deleted or expires leaves its ids in a *tombstone*. The code is in `steward/write/ids/`.

Ids age by the *uptime*, a count of seconds in the map (`control/src/uptime.rs`). The leader ends a second when it has lasted 1.1 s on its boot clock and every
steward has seen it. So the count never runs fast, a steward is at most one behind, and no wall clock has a part in it. It stands still while no steward has met an id that is yet to be forgotten.

## Expiry

A steward keeps a *timer* for each of the keys that expire soonest, in up to a sixteenth of its memory (`steward/upkeep/timers.rs`). When one is due, it logs a delete,
and later lookups find no slot. A lookup that still finds the expired record waits for that delete, since another node's clock could otherwise bring the key back.
A hash counts as expired from the time of its earliest field, which its value begins with. Its steward then logs what is left of it (`steward/write/apply/field_expiry.rs`).

Each grant bounds a coordinator's wall clock, since that was read between the renewal and the grant's arrival. A node goes by its own clock unless a majority's
bounds rule it out. If most other nodes' clocks side with the coordinators, it then goes by their time. Otherwise it sets expiries by the later of the two times and judges them by the earlier (`wall.rs`).

A walk over the index reads the records that expire and have no timer. It runs at the pace of bulk work when a shard arrives, and again shortly before a timer that there was no room for would be due.
It checks four records for each key that expires, so it keeps up with any rate of writes.

Timers and the walk read each record whole, so both are bounded in bytes too (`steward/upkeep/allowance.rs`). They may have a quarter of the window for bulk reads under way,
and 16 KiB while the links are congested. On top of that they may read as many bytes a second as clients write with an expiry time. Large values that expire together therefore free their space over some time.

## Recovery without room

A recoverer copies an evicted node's tail to fresh segments if the pool can spare them. Otherwise it has the tail decided *in place* (`recovery/in_place.rs`):

1. It writes the last batches, which only one server may have, to both replicas again.
2. If a replica is out of reach, the map keeps those bytes for it. They are *owed* to that replica, and nobody reads it until a member has written them there.
   The map drops them then, or when repair has replaced that replica or the server is removed.
3. The map pins the node's own segments, and names the batches that count. It keeps that list while a stale table may need it.

So a dead node's shards serve again with one server and no free space, and whatever can be read is in two places.

A live steward cannot commit with one server. If that leaves a logged write past its limit, the steward gives up its lease and joins again, and a recovery decides the write. It does not while its memory has the only index in reach of a shard, even of one that it has given away.
An expired key's delete needs the log too. Without it, the steward has the map record that the key's time has passed for every node, and calls the key absent once that version is settled.
The map forgets that time when every shard has deleted its keys that expire by it (`steward/upkeep/passed.rs`). If a wrong clock set it, writes with an earlier expiry are refused until then.

An origin that does not confirm its replies holds the trim mark for 60 ms. They are then logged again, unless that would add more than half to what was logged meanwhile.

## Stale tables

Writes go on while a memory server is down, so its tables fall behind. Such a table is *stale*. It stays in the map, because together with the log it is
still a whole second replica of the index. A server that is only away therefore takes no data with it, even if the other replica's server dies.

While the server is down:

- Nobody reads the stale table. A pooled shard with no current table left becomes owned. A shard's only table never turns stale, and changes wait for it.
- Each committed change is logged a second time, in about 25 bytes that hold the slot's new content (`steward/log/missed.rs`).
  The trim mark waits for that entry, but the client does not.
- Those entries go to segments of their own, which are *kept* from cleaning. So is the recovered tail of a steward that dies meanwhile.
- The steward writes the missing replica elsewhere as soon as it can, and the other stays where it is. That drops the stale one, and frees the kept segments.
- If the pool is down to its reserve, a sparse table is replaced by two smaller ones, even below the size for `--expected-keys`. Those may take half of the deep reserve, which they soon give back.
  In a `Full` pool, tables that have both replicas shrink too.

If the other table's server fails first, the shard has only stale tables. A steward with the whole index in memory goes on serving, and replaces them.
Otherwise the shard answers `TRYAGAIN` until the server is back.

When the server is back, the steward catches the table up in place. That needs no other table, no index in memory and no free space.

1. It reads the kept and unsealed segments of each node that has stewarded the shard since the server went down.
2. It raises each slot that they name, by compare-and-swap and only to a higher version. Deletes are such changes too, so no key comes back.
3. It publishes no new change, and proposes to make the table current, since readers may learn of that first. If the server has gone down again, the table stays stale.

Catching up takes longer after a long absence. A stale table is dropped if both replicas of a segment that it may need are lost.

## The last index

When both tables of a shard are gone, its steward's memory may hold the *last index*, from which new tables can be written. The map can be a second late with such a loss.
So a steward lets go of a whole index only once it has seen that something else holds it (`steward/shard/custody.rs`).

| The steward | It keeps the index until |
|---|---|
| Pools the shard, or has no room for it any more | The server of a current table has answered a frame that was sent after that decision. |
| Moves the shard | The heir has loaded the whole index. An heir that pools it waits for such an answer instead. |
| Leaves, with no node to take the shard | Such an answer comes, also for each of its open segments, without which a recovery [gives its tables up](../../../docs/internals/space.md#repair). It does not wait if the whole pool is out of reach. |
| Is evicted, while its process lives | It has joined again, and the heir has no need of the index that it offers. A node that was leaving joins again for that too. |

The map shows a giver's index as a *bequest*, from the version that moves the shard (`control/src/state/bequests.rs`). The heir loads from the tables as usual. If none is on a server that is up,
it claims the pages that it lacks from the giver, who sends their slots by position (`steward/shard/bequests.rs`). These rules make a supplied bucket right:

- The heir takes only buckets that it does not have. It drops none that it has changed, or else takes nothing from then on.
- The shard does not move again while it has a bequest.
- The bequest ends if the heir is evicted, since nobody knows what it changed. If the giver saw no table at the move, the heir takes no write until the bequest ends, and so that one passes to the next heir.
- The heir does not call the index lost meanwhile. Its keys answer `TRYAGAIN`, no cleaning round ends without them, and `accept-loss` waits.

An evicted steward's index is used only once the tables are gone for good, since its recovery may have pointed them at copies of the records. A slot whose change was still in the log is supplied as [lost](../../../docs/internals/damage.md#slots).
So is one whose segment has been freed or is about to be, which cleaning may do from 5 s after the recovery.

A part of an index is not handed on, and neither are cached values. An index is lost with a giver that dies before it has supplied it.
