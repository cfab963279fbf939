# A node that was frozen with its clocks answered stale reads

Date: 2027-01-07

## How it showed

A tester of clocks and ids stopped a node together with its clocks, as a paused virtual machine is, and had the others acknowledge new values. When it woke, up to 60 of 60 `GET`s gave the old ones.

## The cause

Only the node's own clock ended its leases: the one for its shards, and the pair leases for its copies and for direct reads. No answer waited for anything that was sent after the read began.

## The fix

Every answer now does, and copies stay. [The architecture](../../../docs/internals/architecture.md#proofs) has the rules.

- A steward holds what it would answer from memory until it has a proof that it was not evicted when the request came. That covers lookups, scans, counts and writes that change nothing.
- A copy or a direct read counts once the steward has vouched, with one request for a whole send round. A copy still saves the steward's work for each key, and the pool's read.
- A direct read is vouched for after the buckets are back. The other order would let a node freeze in between, and read a table whose memory had been used again.
- A write that has waited unsent through its node's eviction ends as `TRYAGAIN`. It could otherwise be sent in the next life, however long the freeze was.

Since a voucher follows the invalidations in the same session, a write no longer waits for sharers at all. So the pair leases of copies, their receipts, the locks of the copies and their loom tests are gone.

## Who can give the proof

| Witness | Verdict |
|---|---|
| The other nodes | No. Any set of them can be frozen and evicted together, and then they confirm each other. |
| Any one memory server | No. It may be cut off together with the node, and so never be fenced. |
| A majority of the servers | No. With two servers, reads must go on with either one and so must a recovery, and those two need not meet. |
| The coordinators alone | Sound, but every read would wait for them, and they may be far away or busy with a large change of the map. |
| Both replicas of an open segment | Sound, since it is what commits a write. But one paused server stops it. |

So the last is the usual proof, and the coordinators stand in when it is 2 ms late or no open segment has two prompt servers.

## What it cost

- A hit on a copy was a memory read on the caller's thread. It is now a round trip to the owner and one from there to the pool, and runs on the node's thread.
- Any other lookup has one more round trip to the pool, and a pooled one also has one to its steward. A busy steward keeps two more small frames in flight to the pool.
- Hot keys of a silent owner stall at once, and no longer after 80 ms.
- While a steward has no segment with two prompt servers, its reads wait for the coordinators, who get up to 1,000 renewals a second from it.

The host was too loaded to measure any of this, so the figures in `docs/performance.md` are from before.

## What is left

A steward could still [apply a write after its `UNKNOWN`](frozen-steward-applies-after-unknown.md), and [answer stale reads in a move](frozen-in-a-move.md). Both have been fixed since.
A command that lies unread in a frozen node's socket until the node has joined again is taken for new.

## Tests

`tools/sim/tests/simulate/frozen.rs` freezes owners, sharers and direct readers. `sabotage::proof` and `sabotage::vouch_for_tables` show that those runs fail without each half.
The sabotage tests of three rules about the pair leases of copies went with those rules. The script for one of them lives on as `no_voucher_overtakes_a_lost_invalidation`.
That was too much: two of the rules remained. `sabotage::pair_lease_cap` is back, and `sabotage::voucher_in_order` tests the order of frames for what now depends on it.
The check that one node serves a shard also skipped a node for good once it was frozen. It now skips only an evicted life, for what is left of its lease, and random seeds draw `Freeze`.
