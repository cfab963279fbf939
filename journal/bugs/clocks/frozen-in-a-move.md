# A steward frozen during a move answered stale reads

Date: 2027-01-07

Found by a tester of the fix for frozen nodes.

## How it showed

A steward was frozen with its clocks after it proposed a move and before it saw the result. It woke cut off together with two of five memory servers, the two that hold one of its open segments. About 100 of 300 GETs said "absent" for keys whose SET was acknowledged, in 4 of 4 runs and in neither control.

## The cause

The heir's barrier, `handed_over <= settled`, passed as soon as the old steward was evicted, before any fence was raised. So the old steward's reads of its fences still counted as proof. The simulator missed it because no random seed drew `Freeze`, and the scripts that froze nodes moved nothing.

## The fix

The coordinators remember who handed each shard over. If that node is evicted before the move is settled, they hold the shard's barrier until the node's tail is decided (`control/src/state/hand_over.rs`). The hold is in the shard's row, so it also binds whoever gets the shard if the heir dies.

While we wrote the argument down we found a second gap. A recovery that saw one lost segment decided at once, with no fence on the others. It now waits for one fence on each.

## Why that is enough

A steward answers only with a proof from after the request came: it was not evicted, or it was not fenced. So it suffices that nobody else writes to a shard until its old steward has either seen that it lost it, or is evicted *and* fenced.

| How the shard or a copy changes hands | What the next writer waits for |
|---|---|
| A move, and the old steward says that it has let go | Nothing. It has seen the move. |
| A move that settles while the old steward is a member | Nothing more. A barrier passes only what each member has seen. |
| A move, and the old steward is evicted first | Its tail, which is read behind a fence on each open segment. This was the gap. |
| A move, and the old steward departs | Nothing more. It stops answering before it asks to depart. |
| A second move | The first one's barrier, since only a steward that takes writes can propose one. |
| A recovery | The tail, and any barrier that is still in the row |
| A copy | Nothing. It counts only when its owner vouches, with a proof. The invalidations go first in the same session, and a shard's copies are recalled before its move is proposed. |
| A table that is read directly | Nothing. The steward vouches, with a proof, that the reader has seen every change to a table that it has seen itself. |

The argument ends where both servers of an open segment are removed by an operator while they run on with the frozen node. Nobody can fence those. Their clocks then [end the node's lease](frozen-steward-applies-after-unknown.md).

## What lost

| Option | Why not |
|---|---|
| Accept only the coordinators' proof while a shard is `Proposed` | Sound, but each move would make lookups, and all vouchers, wait for coordinators that may be far away. |
| Let no barrier pass while any tail is undecided | One stuck recovery would hold up every move, and all reuse of memory. |
| Let the heir look for undecided recoveries by itself | It does not know who had the shard before, so any stuck recovery would stop shards that it has nothing to do with. |

## The tests

`a_steward_that_is_frozen_in_a_move_answers_nothing_stale` and `sabotage::fence_before_heir` in the simulator, and `a_lost_log_is_not_decided_while_another_segment_has_no_fence` in `recovery/read.rs`.

## The cost

When a steward dies in the middle of a move, writes to that shard wait for the first half of its recovery and one more barrier. If both servers of one of its open segments are away, they wait for those, as its other shards do.
The coordinators keep one more number for each shard that has moved.
