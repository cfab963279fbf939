# Keys that kept expiring stopped cleaning and repair

Date: 2027-01-07

A tester of the core found it, with no fault. Four shards on a pool 3 ms away took about 10,000 keys a second that lived for 1 to 3 s, and 10 MB/s of overwrites.
The pool was a quarter full, yet its space was `Tight` for up to a fifth of the time, and all writes were refused for about 2 s at a time. After a server died, 18 of 25 segments still lacked a replica 30 s later.

It takes about five expiries in one shard in each round trip, so the default of 1,024 shards hardly meets it.

## Cause

`ShardState::in_upkeep` counts the key queues that are to relocate a record and those that are to expire one. The cleaner took it for its own relocations.
A shard's part of a round ended only if it was zero at a review, which steady expiry seldom allows. Since [relocations have a window](../overload/upkeep-fills-slow-links.md), the reaper's checks also kept finished relocations in that window.

## Fix

The cleaner marks the key queues that it asks, and `ShardState::relocating` counts those. The end of a shard's part, the window and the bound on the work under way all go by that count.
A queue that both have asked counts until all its upkeep has ended, so no shard is called clean early.

The reaper still counts both kinds against its bound of 256 for a shard. A round can so delay expiry, but only while it relocates that shard's records.

## Test

`keys_that_keep_expiring_hold_up_no_cleaning` in `tools/sim/tests/simulate/links.rs`. Without the fix its two seeds had 527 maps with no room and 2,664 refusals. With it, six seeds had none.
The tester's script had 545 refusals and batches of 1.8 s just before the fix. After it, three runs had no refusal, and the slowest batch took 60 ms.

## Cost

A counter for each shard. No format changes. The mark was first a flag of its own, which took a key queue past four cache lines, so it is part of the state of its upkeep.
