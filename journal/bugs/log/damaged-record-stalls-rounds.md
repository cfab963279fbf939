# A damaged record and an absent server stalled every cleaning round

Date: 2027-01-07

A tester of damage in the pool saw rounds abandoned as stuck, again and again, while a live record was zeroed and the server with its other replica was away.

## The cause

Such a record is not lost, so its relocation was tried again without end. Only a lost record took its segment out of the round. The segment was short of a replica, so the next round had it again,
and a round frees nothing until it ends.

## The fix

When a read fails its check and a server with another replica is down, the steward has the victims that the key points at spared (`put_off_upkeep` in `steward/inputs.rs`). The leader tries them again after 5 s.

That is not enough for a record with an expiry, whose upkeep goes on outside any victim, and a round waits for all upkeep in a shard. So the upkeep ends once nothing of the key is in a victim, and the reaper's next walk takes it up.

`a_record_that_only_an_absent_server_has_holds_up_no_round` in `steward/inputs.rs` shows it.

A first test wrote the pool over with real processes, and passed without the fix: later rounds free what an abandoned one has emptied, so puts go on. It took 37 s without the fix and 18 s with it, in one run each on a busy machine. It was dropped.

## What it costs

The spared segment's other records are still moved, but its room is not freed until the server is back or given up. If the record has an expiry, the reaper walks its shard again and again meanwhile, at its usual pace.

## A check of the simulator that was wrong

Seed 883 with `--damage` failed with "shards have no steward". A log was damaged in both replicas, and one of their servers was cut from every node. The recovery waited for it, as it must: it cannot know that the other replica is damaged too.
The check now leaves out the shards of a steward whose tail is undecided and who has an open segment with one replica on a server that is down, and damage past the trimmed offset in the other. It reads that from the server's bytes.

The seed then fails at a later check, "a node was evicted because links healed". The recovery ends just as the server returns, when the leader knows of no fit member, so its shards go to nodes that are still cut off, and those are evicted. That was [fixed later](../placement/tangled-cuts-settle-late.md).
