# An absent ledger got a gap although the pool had room

Date: 2027-01-09

Found by an independent test of the ledger.

## How it showed

Beside 892 MiB of other writes, a ledger lost all 3,900 spends of 35 s, where the pool should keep 750,000. It also lost its changes when two servers were lost in turn, each after repair had ended.

## The cause

Room is counted in whole segments, and other streams filled those that had pages. Repair left out the segments that only a ledger needs.

## The fix

Other streams take the feed's segment last, and the feed claims one as soon as it has none. While a ledger is away, it keeps up to three, so that avoiding a late server costs no further segment. Retained segments get twins while the pool has ample room, and count in `under_replicated` until then.

## The test

`what_is_kept_for_a_ledger_is_repaired_between_two_lost_servers` in `tools/sim/tests/simulate/feed.rs`, and `no_other_stream_fills_the_segment_that_an_absent_ledger_holds` in `crates/node/src/steward/log/segments.rs`.

## The cost

A repair may copy up to an eighth of the pool more. A steward may have two more open segments while a ledger is away. Streams still share when there is no spare segment.

## What was not enough

With one segment for the feed, as in commit 043273c5, the gap came after 69 s in place of 35 s.

## Short pauses of servers (2027-01-10)

An independent test of the ledger paused one server at a time for 1 s, beside 7 MB/s of other writes. The ledger was dropped after 12 to 18 pauses, and its feed had none of about 3,000 spends.
The feed got its further segments only by taking them over in a fault, with the records that they had, and the other streams then had no segment of their own that avoided the server.

A steward now sets empty segments aside for the feed as soon as a ledger is away, and keeps others for the other streams, so that each can avoid any one server.
The test is `the_feed_of_an_absent_ledger_and_the_other_streams_can_each_avoid_any_server` in `crates/node/src/steward/log/segments.rs`. A steward then has six to eight open segments while a ledger is away.

## A pool that is half garbage (2027-01-10)

An independent test left 10 MB of changes for a stopped ledger in a pool that was 3% live and about half garbage. The drain, pause or kill of one server then dropped the ledger.
By the code, the pool is short of room for a moment without that server, and the feed's share falls to 1/128 before the cleaner has freed anything. No fix was tried: waiting for the cleaner could make writes wait for a ledger.
`tools/known-issues/cases/garbage_drops_an_absent_ledger.py` showed it at times. [The room now follows the live data](../../design/recovery/room-for-an-absent-ledger.md), which also covers the small pools below.

## What setting segments aside broke

An independent test stopped the ledger of an empty pool of three servers of 72 MiB. The further segments made it `Full`, and every spend was refused.
They now count as a steward's extra spares, of which all nodes together may have a sixteenth of the pool. So a pool with under 48 segments for each node sets none aside, and pauses can still drop its ledger.
`a_small_pool_sets_no_segment_aside_for_an_absent_ledger` tests the first.
