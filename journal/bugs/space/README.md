# Bugs: space

These bugs are about free room in the pool, and what happens when it runs short. The [design](../../design/space/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [deletes-use-up-the-pool](deletes-use-up-the-pool.md) | 2027-01-07 | Deletes used up a pool whose tables could not be repaired. |
| [departed-nodes-keep-room](departed-nodes-keep-room.md) | 2027-01-07 | Nodes that had left for good kept the pool crowded. |
| [expiring-fields-starve-requests](expiring-fields-starve-requests.md) | 2027-01-09 | Expiring fields starved their hash and other keys. |
| [field-deletes-get-oom](field-deletes-get-oom.md) | 2027-01-09 | Deletes of fields got OOM in a full pool. |
| [full-before-seals](full-before-seals.md) | 2027-01-09 | A crowded pool was called full before its segments were sealed. |
| [growth-counted-twice](growth-counted-twice.md) | 2027-01-07 | A pool refused new keys below its limit, since growth was counted twice. |
| [half-live-victims-never-fit](half-live-victims-never-fit.md) | 2027-01-09 | Nothing was cleaned after half of a full pool was deleted. |
| [ids-fill-a-crowded-pool](ids-fill-a-crowded-pool.md) | 2027-01-07 | The ids of spends filled a crowded pool. |
| [interrupted-drain](interrupted-drain.md) | 2027-01-07 | A drain that nobody waited for stopped all puts. |
| [load-overshot-crowded](load-overshot-crowded.md) | 2027-01-07 | A bulk load overshot the limit for new keys. |
| [moving-shard-counted-twice](moving-shard-counted-twice.md) | 2027-01-07 | A rolling restart made a pool with room `Crowded`. |
| [node-away-fills-pool](node-away-fills-pool.md) | 2027-01-07 | A load filled a crowded pool while a node was away. Partly replaced by [departed-nodes-keep-room](departed-nodes-keep-room.md). |
| [racks-fill-after-a-death](racks-fill-after-a-death.md) | 2027-01-09 | With racks, a dead server left a pool full that had room. |
| [repair-starves-behind-puts](repair-starves-behind-puts.md) | 2027-01-09 | Repair starved while puts outran the cleaner. |
| [repeats-wait-for-room](repeats-wait-for-room.md) | 2027-01-09 | A repeat is refused in a pool that is short of room. |
| [restore-does-not-fit](restore-does-not-fit.md) | 2027-01-07 | A restore did not fit in the pool that had held the data. |
| [room-after-loss](room-after-loss.md) | 2027-01-07 | Status and drain promised room that was not there. |
| [room-comes-back-late](room-comes-back-late.md) | 2027-01-09 | A pool with room refused new keys. |
| [servers-spared-without-room](servers-spared-without-room.md) | 2027-01-09 | Servers whose room was needed were set aside or drained. |
| [tables-took-the-reserve](tables-took-the-reserve.md) | 2027-01-07 | Repair of tables took the room that deletes need. |
| [tables-without-a-place](tables-without-a-place.md) | 2027-01-09 | A cluster never formed and did not say why. |
| [tombstones-take-the-reserve](tombstones-take-the-reserve.md) | 2027-01-09 | Tombstones took the last room, and all writes stopped. |
| [expired-fields-keep-a-pool-full](expired-fields-keep-a-pool-full.md) | 2027-01-09 | After a server was lost, expired fields kept the pool full. |
| [kept-log-blocks-tables](kept-log-blocks-tables.md) | 2027-01-10 | Under fast puts, a large table found no room for its repair. Partly open. |
| [deletes-wait-for-ids](deletes-wait-for-ids.md) | 2027-01-10 | A full pool refused to delete keys whose ids were remembered. |
| [shortage-taken-for-overload](shortage-taken-for-overload.md) | 2027-01-10 | Puts that had waited for room were refused when it came. |
| [conversions-wait-near-the-limit](conversions-wait-near-the-limit.md) | 2027-01-10 | A pool just under its limit was ample, but converted no table. |
| [guess-outlives-its-reason](guess-outlives-its-reason.md) | 2027-01-10 | A pool with little data stayed crowded after `accept-loss`. |
| [field-deletes-wait-for-room](field-deletes-wait-for-room.md) | 2027-01-10 | Open: a full pool refuses to delete some fields of a hash. |
| [drain-leaves-a-ledgers-segments-short](drain-leaves-a-ledgers-segments-short.md) | 2027-01-10 | A drain ended before the segments that are kept for a ledger had moved. |
