# Bugs: space

These bugs are about free room in the pool, and what happens when it runs short. The [design](../../design/space/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [deletes-use-up-the-pool](deletes-use-up-the-pool.md) | 2027-01-07 | Deletes used up a pool whose tables could not be repaired. |
| [departed-nodes-keep-room](departed-nodes-keep-room.md) | 2027-01-07 | Nodes that had left for good kept the pool crowded. |
| [growth-counted-twice](growth-counted-twice.md) | 2027-01-07 | A pool refused new keys below its limit, since growth was counted twice. |
| [ids-fill-a-crowded-pool](ids-fill-a-crowded-pool.md) | 2027-01-07 | The ids of spends filled a crowded pool. |
| [interrupted-drain](interrupted-drain.md) | 2027-01-07 | A drain that nobody waited for stopped all puts. |
| [load-overshot-crowded](load-overshot-crowded.md) | 2027-01-07 | A bulk load overshot the limit for new keys. |
| [moving-shard-counted-twice](moving-shard-counted-twice.md) | 2027-01-07 | A rolling restart made a pool with room `Crowded`. |
| [node-away-fills-pool](node-away-fills-pool.md) | 2027-01-07 | A load filled a crowded pool while a node was away. Partly replaced by [departed-nodes-keep-room](departed-nodes-keep-room.md). |
| [restore-does-not-fit](restore-does-not-fit.md) | 2027-01-07 | A restore did not fit in the pool that had held the data. |
| [room-after-loss](room-after-loss.md) | 2027-01-07 | Status and drain promised room that was not there. |
| [tables-took-the-reserve](tables-took-the-reserve.md) | 2027-01-07 | Repair of tables took the room that deletes need. |
