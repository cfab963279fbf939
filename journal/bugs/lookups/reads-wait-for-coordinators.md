# With one of two servers away, lookups wait for the coordinators (open)

Date: 2027-01-07

Found by a tester of the fix for frozen nodes.

## How it showed

With two memory servers, one paused, and the coordinators 30 ms away, lookups had a p50 of 35 ms and a p99 of 65 to 71 ms. In 0.2.0 the p99 is 0.4 ms. Three servers keep the promise of 10 ms.

## The cause

The [fix for frozen nodes](../clocks/frozen-node-stale-reads.md) brought it. With one server left the pool gives no proof of membership, so each lookup takes its proof from the coordinators.

## The fix

None yet. Each one that we found gives up a worse thing.

Call the servers A and B, with A silent. In 10 ms the steward can hear only B and the nodes near it. All that they say is the same in two cases. In one, A is paused. In the other, the steward and those hosts were frozen and cut off,
the steward was recovered through A, and others now write through A and a third server. So a lookup may go by B alone only if nobody can write until B has been fenced.

| Option | Why not |
|---|---|
| B's fence is proof, and a recovery must raise it | If B is the one that is away, a dead node's keys cannot be read until B is back. Today either server will do. |
| B's fence is proof, and only writes wait for it | With two servers they wait anyway. But an operator who adds a third, to write again while B is away, would get no writes on those shards. Reads of hashes and of expired keys go through the same queues. |
| B's fence and [B's clock](../clocks/frozen-steward-applies-after-unknown.md) are proof, while the lease holds by that clock | It is fast and small. But it answers stale reads if the steward and B are frozen together, as two virtual machines on one host can be. No read depends on a clock today. |
| The steward first records in the map that B is its only witness | B and the steward may then die together, and A's keys must still be served. The heir could apply a write that only A has, which the old steward does not show. Lookups would also wait until that entry is committed. |
| B and all other nodes are proof | One dead node brings the wait back, and a recovery by nodes that joined later would need B as in the first option. |

The third is what we would build if a wrong answer in that case were thought better than the wait. We did not think so.

## The test

`tools/known-issues/cases/reads_wait_for_coordinators.py` is expected to fail.

## The cost

None yet.
