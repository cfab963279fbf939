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

[The floor](../../design/lookups/floors-and-watermarks.md) changes nothing in this. A circle of B alone would take one line, but it is the first option again: if A returns, and B and a node die, that node's keys wait until B is restarted or removed.

## Why no other design can do it

Date: 2027-01-09

The case still gives a p50 of 36.8 ms, against 0.2 ms with no pause or with three servers. We looked for a sixth option, and found an argument that there is none. It uses three things that hold today.

1. No read depends on a clock.
2. The cluster can do without any one server and any nodes that are out of reach. With a third server added, it then takes writes on their shards.
3. Adding a server is no promise that another has stopped. Only removing one is.

Suppose that a lookup is answered within 10 ms while A is paused. Since it began, its node has heard only from B and from nodes.
Now take another run, which is the same up to that lookup. In it B and all those nodes are frozen and cut off. A new node and a server C join, and by (2) a put of the key is acknowledged on A and C.
The frozen hosts wake, and the lookup begins. By (1) and (3) nothing that they can hear in 10 ms differs from the first run, so they give the old value.

To record B as the only witness, however early, changes nothing in this. It only says which of the three is given up. The cheapest is (2): writes would wait until B is back or removed, and removing it throws away the second replica of everything.
A third server avoids the wait and costs no promise, so the row stays.

## The test

`tools/known-issues/cases/reads_wait_for_coordinators.py` is expected to fail.

## The cost

None yet.
