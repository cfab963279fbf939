# Expired keys stayed for very long after a move

Date: 2027-01-07

Found by a tester of writes.

## How it showed

A cluster held 900,000 keys with an hour to live and 100,000 with 10 s, and one of three nodes was restarted. 30 s after the brief ones had expired, up to 58,000 of them were still counted. No read returned one.

## The cause

Timers do not move with a shard, so its heir reads each record that has an expiry time. That walk's pace was made for keys whose timers had found no room: 3,200 records a second, and more only if it met many expired ones.
Among many keys that last it meets few, so 100 million keys would have taken nine hours.

## The fix

The first walk of a shard that has arrived goes at the pace of bulk work (`steward/upkeep/reap.rs`). That is 250,000 records a second on an idle node, and up to 100,000 beside live requests, falling to the old pace as the node or the pool gets busy.

Handing the timers over would have been faster still, but would not help after a crash.

## The test

`keys_expire_among_many_that_last_after_their_shards_have_moved` in `crates/cli/tests/operations/bulk/expiry.rs`.

## The cost

The same reads as before come in a shorter time after a move. A steward that has no time to spare is as slow as it was.
