# A wrong time outlived the correction of the clocks

Date: 2027-01-07

Found by a tester of the fixes for a full pool.

## How it showed

While one of two servers was paused, wall clocks were a day ahead for 3 s, and an expired key was read. After the clocks were set right and every node restarted, a key that was set to expire an hour later was gone at once, and one with `PX 500` stayed.

## The cause

With no room to log a delete, a node has the coordinators record a time that has *passed* for everyone. That time only rose. Nodes judged expiry by it, and also counted new lifetimes from it.

## The fix

The time is needed only while some key that expires by it has no delete. So it is now forgotten when there is no such key, whatever the clocks say.

- A steward knows from its timers, and from its walk, when a shard has none left. It waits until those deletes are in the tables, and then until the lookups that began before them have ended. Then it tells the coordinators (`steward/upkeep/passed.rs`).
- No steward stores a key that expires by that time, so such a shard stays so, whoever has it. With the last shard the map drops the time.
- A lifetime is counted from the clock again. Until the time is dropped, a write is refused if its key would expire after the clock's time but by the one that has passed. It could only be lost.

## What lost

| Option | Why not |
|---|---|
| Take the time back once the log has room and a clock is 60 s short of it | It revives every key that was called expired and whose delete is not logged yet. The sabotage test shows that. It also leaves errors under 60 s. |
| Record only the key's own expiry, and not the clock's time | It is smaller, but as wrong. |
| Record each key that was called expired | A dump with one server left would put millions of keys in the map. |
| Apply the time only to records that are older than it | Copies and cached values do not know where their records lie. |

## The tests

`a_wrong_time_that_has_passed_for_all_ends_with_its_correction` and `sabotage::reap_before_forgetting` in the simulator.

## The cost

Keys that were due by the wrong time are still deleted, as they are when the pool has room. After the correction, writes with such an expiry get `TRYAGAIN` until about 2.5 s after the last of those deletes.
That takes longer if a steward has more expiring keys than timers, and it does not end while a shard's tables are lost and the loss is not accepted. The map lists the shards that are done, and there is one more proposal.
