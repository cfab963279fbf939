# A frozen node that joined again applied old writes before it had found its freeze

Date: 2027-01-10

Found by an independent test of the [fix for frozen nodes](writes-outlast-a-freeze.md).

## How it showed

A node was frozen with its clocks for 6 s while every coordinator restarted. At the thaw all 64 `SET`s that had lain in its sockets applied, and undid 8 spends.
A lone coordinator that was frozen with the node did the same, if the pool was out of reach at the thaw.

## The cause

A write waited for a witness's clock only once its steward's frames had outrun the node's own. A new session has no earlier frame to outrun. And a coordinator counted as a witness, though it may have been frozen too.

## The fix

A session's beginning and its first frame count as moments before which a freeze may lie. Writes then wait until a memory server's clock has been read.

## The tests

The case `write_after_a_freeze_and_restarts`, `a_freeze_may_lie_before_a_session_or_its_first_frame` and `a_coordinator_alone_cannot_rule_a_freeze_out`.

## The cost

The first writes to a new steward wait for a round trip to the pool. A node that reaches no memory server sends no write on a new session, or after its frames were held up for 200 ms.
