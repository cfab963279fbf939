# A node that was slow only towards other nodes kept its shards

Date: 2027-01-10

## Who found it, and how it showed

A review of the [thresholds](../../design/placement/thresholds.md) found it. In the simulator, one node's links to the other nodes take 40 ms longer, and its links to the pool do not. It kept its shards, so every write to them bore the delay.

## The cause

A node's time was only what it saw of the memory servers.

## The fix

Each frame's head already echoes its receiver's clock, and shows how long the sender has held that reading. So a node has a round trip with every frame, and keeps the shortest of the last 250 to 500 ms for each peer (`node/src/channel/transit.rs`).
It names to the coordinators those possible stewards that are far slower than the rest, which is as a rule none. A node is late if over half of the others say so. Its own long turns and its traffic excuse it, as they do towards the pool.

## The tests

`slow::a_node_that_is_late_only_towards_nodes_gives_up_its_shards` was expected to fail. It now passes with delays of 10, 40 and 120 ms, among three nodes and among four. It was not tried on real processes.

## The cost and the limits

A node's report has one more list. A delay must stand for half a second, so one that comes and goes faster is not found. A mean would find that, but would also count the queues at a busy steward.
Of only two nodes, neither is found late, since each has the same link.
