# A damaged batch cut a stale table's catch-up short

Date: 2027-01-07

A tester of damage in the pool paused a server, overwrote 200 keys and deleted 100, and flipped one bit in one replica of the first batch of missed changes.
The table caught up and `status` turned healthy. Once the other table's server was killed, nearly all the old values and deleted keys were back.

The catch-up had its own parser, which [took the damaged batch for the end](damaged-batch-ends-the-log.md) and still proposed to make the table current.
The reads of a decided tail, by recoverers and by origins, had the opposite fault. They tried again without end, and perhaps always at the same replica.

All three now use the one reader of logs. If no replica that answers has a batch, they wait for a silent one. If there is none:

| Reader | What follows |
|---|---|
| A catch-up | The stale table is dropped, as when a part of its log is lost. The shard gets a new one, or answers `DATALOSS` if it has no other. |
| A recoverer | The tail is marked as lost, and the node's shards answer `DATALOSS`. |
| An origin | Its writes that have no reply end as `UNKNOWN`. |

The first two are new proposals. A catch-up cannot know what a damaged batch held, so it gives the table up even if that was no missed change.

The simulator's tests are `a_stale_table_catches_up_past_damage_in_one_replica`, `a_stale_table_whose_log_is_damaged_in_both_replicas_never_turns_current` and
`a_decided_tail_is_read_from_its_good_replica_or_is_lost`. All failed before. The first version of the script had one shard, whose tables were never on the
server that it paused, and only its check of the paths reached showed that.
