# The rare cases of damage

Date: 2027-01-08

[Damage](../../../docs/internals/damage.md) gives the design. This entry has the rules for its rare cases, as they stand in 0.4.0.
It uses the [code's names](../../../docs/internals/glossary.md#names-in-the-code).

## Damaged records

Whoever reads a record checks it (`node/src/damage.rs`). A record that fails its checksum is read from the other replica,
and the good bytes are written over the bad ones. A read counts for that only while the node holds its lease and its map has the segment, so reused memory is never taken for damage.

If both replicas fail, lookups of the key, scans that come to it and writes that need the old value end with `DATALOSS`. The segment is marked in the map, and `status` lists it as a problem until
`hotshard accept-loss` deletes those records. A round that cannot move such a record lets its segment go, so that the other victims can be freed.

If one replica fails and the other's server is down, the key answers `TRYAGAIN`, and that server is marked as *needed*. It then counts as holding a last replica, so `status` says so, and `accept-loss` waits for it or gives it up.

Nothing searches for damaged records. One is found when a request, a load or a cleaning round reads it.

### Damaged slots

Each slot in a table has [a check](../../../docs/internals/formats.md#keys-and-tables), and nothing believes one that fails it. A direct reader asks the steward, who decides as follows (`steward/shard/reconcile.rs`).

| What the tables hold | What the steward does |
|---|---|
| The other table's cell passes its check. | It takes that. |
| A cell passes once a single bit is flipped back. | It takes that. |
| Neither, and a table is stale or out of reach. | The slot is *awaited* until that table is back or given up, and a server that is down is marked as needed. |
| Neither, and no table is left to ask. | The slot is *lost*. |

The steward decides nothing until it has proved that it had not been evicted when it read the tables, since damage may lie over a successor's slot.
It mends the tables by compare-and-swap, which cannot replace a newer slot. Write-back, replay and catch-up go by the version of a cell that has one flipped bit.
Write-back replaces any other damage, after such a proof. Replay and catch-up cannot, since the cell may have been the newer one. They ruin it instead, so that no correction brings its old content back.
Whoever sees a damaged slot has the shard marked as *doubtful*. Its steward then goes over both tables, as soon as neither is stale, and mends all that differs.

Keys that could sit in an awaited slot's bucket and are not found answer `TRYAGAIN`, and so do scans and counts that come to it. All other keys are served and moved as usual.
The slot may point anywhere, so in each cleaning round the steward reads the victims' updates, and has those segments spared whose record it could be (`steward/shard/unclaimed.rs`). The leader tries them again after 5 s.
The shard's tables are not rebuilt meanwhile, so it keeps its stale table and the log for that. With more than about 4,096 awaited slots in a shard, further damaged buckets answer `TRYAGAIN` whole, and a round takes all slots of their pages as awaited.

A needed server that is gone may have been the one with the damage. So the shard is only marked as *unsettled*, and `accept-loss` waits until its steward has gone over the tables.

Nobody knows whose a lost slot was. So keys that could sit in its bucket and are not found answer `DATALOSS`, and so do scans and counts that come to it. The table keeps its size meanwhile.
The shard is marked in the map, and `status` lists it as a problem until `hotshard accept-loss` deletes the slot.

A new cluster's tables are fresh memory, and are marked as *unwritten*. Each steward writes their unused slots, at up to 400 MiB of a table a second (`steward/shard/fresh.rs`).
The mark is cleared once both tables have them and no earlier steward's swap can still arrive. A shard takes no write before that, so its zeros hide no key. Until all marks are gone, `status` lists them as a problem and no node is ready.

### Former tables

The tables of earlier releases have [no check worth trusting](../../../docs/internals/formats.md#keys-and-tables). Nobody reads them directly, and a steward believes only what it has compared in both. Writes go on in their format,
until the steward has rebuilt the shard into tables of today's, which are sized for the keys that it has. That begins at once, at up to 200 MiB of work a second, but tables that would grow by it wait if that would crowd the pool. `status` lists the shards that are left.
A shard with over 20 million keys fits no table of today's, and keeps its former ones.

Where the two tables differ, a slot must point at a record of its shard that it was made for, and must not be a copy of another in its table (`steward/shard/former.rs`). If both slots pass, a used one beats one that was never used, unless it may be the copy of a slot that was deleted since.
If nothing decides, or the key has a slot elsewhere, the slot is lost.

| What is left of a shard's former tables | What its keys answer, unless the steward has them in memory |
|---|---|
| One, and another that is stale | `TRYAGAIN`, until that has caught up |
| Only one | `DATALOSS`, until `hotshard accept-loss`. That keeps every key that the table has. |

No cleaning round ends meanwhile. A steward that has the whole index in memory keeps it, and repairs the shard by itself.

## Reading a log

Recoveries, origins that read a decided tail, stale tables and repair all read batches through [one reader](../../../crates/context/src/log_reader).
It reads one replica for as long as every head, trailer and record passes its checksum, at most 256 KiB at a time. Where one fails, it asks the other replica,
takes what is good from either, and mends the bad one.

## Where a recovery begins

A segment's [footer](../../../docs/internals/formats.md#appends-and-records) gives the offset up to which both replicas have every batch and all are below the trim mark. A recovery begins there,
so its time follows the length of the tail and not the size of a segment. With no good footer it reads the segment from its start.

## Footed segments

A steward writes a footer to both replicas of a new segment, and then has the map record the segment as *footed* (`steward/log/first_footers.rs`). It appends only to footed segments, and prepares its spares ahead of need.
The copy of a tail is footed by its decision. So a footed replica that is all zeros is damaged, and a segment that is not footed has no batch that counts.

Releases up to 0.2.0 wrote no footers. Only the other replica shows zeros over the end of such a log, so its recovery waits for both.
If one is gone, the node's shards answer `DATALOSS` until `hotshard accept-loss`, which keeps their keys.

## Where a log ends

The bytes behind the last batch fail their checksum too. The reader tells them from a damaged batch by four signs, each of which depends on the address:
the segment's [footer](../../../docs/internals/formats.md#appends-and-records), the stamp in the head, a good record behind the head, or a later stamp. It searches 4 KiB if both replicas show nothing, and otherwise 256 KiB.

| One replica has | The other | Verdict |
|---|---|---|
| A good batch | Has anything | The batch counts. |
| A damaged batch | Has no sign of one | The log ends, since that batch was never committed. |
| A damaged batch | Is damaged too, gone or silent | One flipped bit in the head, or in a trailer of up to 4 KiB, is put right. Otherwise the batch is *missing*. |
| No sign of a batch | Has none, or is gone | The log ends if a footer says so, or if the segment is not footed. |
| No sign of a batch | Is silent | The log ends if a footer says so. If the segment is not footed, the reader is *unsure*. |

A server is silent once it is down or has not answered for 200 ms. So one dead server does not hold up a recovery. If no replica of a footed segment that answers has its footer, a batch counts as missing at its end.

| Who is unsure | What it does |
|---|---|
| A stale table's catch-up | It passes over a segment with no batch, and otherwise waits for the silent server. |
| The cleaner, while a slot is awaited | It spares the segment. The map does not say whether a sealed one was footed. |
| A recovery | It goes on. It frees a segment as unused only if both replicas show no sign of a batch. |

## What holds up no cleaning

A live record that fails its check, while the server with its other replica is down, cannot be moved. Its segment leaves the cleaning round, and the leader tries it again after 5 s.

## What is damaged in every replica

A recovery takes the newest marks that any batch or footer has. A log that comes to rest writes them to its footers within 20 ms, so only the last few milliseconds of writes are ever needed.

| What is damaged | What follows |
|---|---|
| A batch below the trim mark | Nothing, since a recovery skips it. |
| A batch that is in all tables | Writes that wait for a reply from the dead steward, and find none, end as `UNKNOWN`. |
| A later batch, or one that may be | All keys of the dead steward's shards answer `DATALOSS`. |
| A record in the tail | Its key alone answers `DATALOSS`. |
| A batch that a stale table may need | That table is dropped. |

The last three wait while the other replica's server is silent, until it is back, restarted or removed. The shards of a recovery that waits answer `TRYAGAIN`,
and its node logs which servers it waits for. It does not wait for a record of up to 4 KiB with one flipped bit, which it puts right.

## The sizes of tables

A table is made with four keys for each bucket. When an overflow bucket gets its fifth key, the table is rebuilt half as large again, up to 1 GiB. That happens at about five keys for each bucket,
or a little over four if keys keep being replaced by others. Between 1 and 5% of the keys are then outside their homes. A table that has under 1.2 keys for each bucket for 10 s is rebuilt with three,
but never below 64 buckets or the size that the cluster was created with.

A scan's cursor knows a table by its size. So a rebuild at the same size keeps every slot in place, and a size does not come back. Its remainder by 16 is the
table's *generation*, which growing keeps and shrinking raises. A table never returns to the generation that new tables begin in, so it shrinks at most 15 times.
One that grew under release 0.1.0 may have fewer left, and a table of 1 GiB does not shrink.
