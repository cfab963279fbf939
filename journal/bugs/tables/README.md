# Bugs: tables

These bugs are about the hash tables in the pool, with their growth, repair and checks. The [design](../../design/tables/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [accepted-old-log-gives-older-value](accepted-old-log-gives-older-value.md) | 2027-01-09 | `accept-loss` served a damaged last table or log of an earlier release. |
| [cut-off-node-stops-with-a-last-index](cut-off-node-stops-with-a-last-index.md) | 2027-01-09 | A node that was cut off stopped with its last indexes. |
| [dataloss-for-keys-that-come-back](dataloss-for-keys-that-come-back.md) | 2027-01-09 | Keys answered `DATALOSS` while a paused node still had their index. |
| [healed-cut-gives-up-a-last-index](healed-cut-gives-up-a-last-index.md) | 2027-01-09 | A cut that healed made the leader give up a live node's last indexes. |
| [drain-waits-for-an-upgrade](drain-waits-for-an-upgrade.md) | 2027-01-10 | A drain neither ended nor was refused in a stalled upgrade. |
| [drain-drops-last-index](drain-drops-last-index.md) | 2027-01-08 | Moving a shard with no readable table threw its last index away. Replaced by [bequests](../../design/tables/bequests.md). |
| [last-index-and-a-third-failure](last-index-and-a-third-failure.md) | 2027-01-09 | A last index can still be lost by a third failure (open). |
| [lone-old-table-serves-old-value](lone-old-table-serves-old-value.md) | 2027-01-08 | A lone table of an earlier release served an old value. Replaced by [converting-tables](../../design/tables/converting-tables.md). |
| [noise-beats-the-good-table](noise-beats-the-good-table.md) | 2027-01-07 | Noise in one table beat the good one. Replaced by [checked-cells](../../design/tables/checked-cells.md). |
| [paused-server-ends-a-last-index](paused-server-ends-a-last-index.md) | 2027-01-09 | A leaving node dropped its last indexes when the last server paused. |
| [slots-had-no-check](slots-had-no-check.md) | 2027-01-07 | A flipped bit in one table made a key absent. |
| [thawed-steward-ruins-slots](thawed-steward-ruins-slots.md) | 2027-01-07 | A thawed steward called its heir's slots lost. |
| [thawed-write-back-replaces-damage](thawed-write-back-replaces-damage.md) | 2027-01-07 | A thawed steward could put an old slot over its heir's damaged one. |
| [two-flips-stop-puts](two-flips-stop-puts.md) | 2027-01-07 | Two flipped bits and a dead server stopped all puts. Replaced by [checked-cells](../../design/tables/checked-cells.md). |
| [unreadable-slot-stops-puts](unreadable-slot-stops-puts.md) | 2027-01-07 | One unreadable slot and an absent server stopped all puts. |
| [upgrade-refuses-keys-that-exist](upgrade-refuses-keys-that-exist.md) | 2027-01-07 | An upgrade with a memory server down refuses keys (open). |
| [zeroed-slots](zeroed-slots.md) | 2027-01-07 | Slots that turned to zeros made their keys absent. |
| [zeros-before-the-walk-ends](zeros-before-the-walk-ends.md) | 2027-01-07 | Zeros in a new cluster's table made keys absent while the other server was away. |
| [zeros-in-an-upgrade](zeros-in-an-upgrade.md) | 2027-01-07 | Zeros in an old table made keys absent during an upgrade. |
| [dropped-store-loses-last-indexes](dropped-store-loses-last-indexes.md) | 2027-01-10 | A dropped `Store` still lost its last indexes. |
| [mend-outlives-a-lost-slot](mend-outlives-a-lost-slot.md) | 2027-01-10 | Damage to a slot in both tables, during its mend, gave one stale read. |
| [mend-outlives-a-replay](mend-outlives-a-replay.md) | 2027-01-10 | A late mend could fill a wiped cell that a replay had passed over. |
| [earlier-drain-waits-for-acceptance](earlier-drain-waits-for-acceptance.md) | 2027-01-10 | Open: a drain that began before an upgrade waits for `accept-loss`. |
| [mend-meets-the-same-damage](mend-meets-the-same-damage.md) | 2027-01-10 | A late mend landed on damage that had come back. |
