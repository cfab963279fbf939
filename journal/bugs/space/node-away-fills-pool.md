# A load filled a crowded pool while a node was away

> Partly replaced by [departed-nodes-keep-room](departed-nodes-keep-room.md). The room for absent nodes is given up after a time.

Date: 2027-01-07

**Found by** a tester of the fixes for a full pool.

**How it showed.** A load waited at `Crowded`. One of three nodes was restarted, the load was let in meanwhile, and afterwards every overwrite got `OOM`. Version 0.2.0 has it too.

**Cause.** The limit kept three open segments for each steward that was present, so it rose while one was away. The reserve depends on the number of members, so it did the same when bidders left.
`room_after_loss_bytes` and the check of a drain promised more at such times too.

**Fix.** The replicated state keeps the most members and the most stewards that the cluster has had at once, counted by address, and all three sums use those (`state/crowd.rs`).
We thought of forgetting a node after some time, but any such time brings the bug back for a longer absence.

A tester of the coordinators' fixes found the reverse: the streams of a dump counted in the reserve, and made a pool `Crowded`. Nodes with no index budget never open a segment, and no longer count.
`nodes_that_take_no_shards_take_no_room` shows that.

Nodes that are added to a crowded pool have the same effect, and no count can foresee them. They take from [the room for ids](ids-fill-a-crowded-pool.md), and stewards give up their spare segments once half of that is gone.

**Tests.** `a_load_gets_none_of_the_room_of_nodes_that_are_away` in `crates/cli/tests/operations/room.rs`, and
`a_crowded_pool_has_room_for_ids_and_stays_crowded_while_nodes_are_away` in `crates/control/tests/cluster/cleaning.rs`.

**Cost.** A cluster that shrinks for good does not get that room back, which is up to five segments for each former steward and two for each other node.
That proved too much, and [the count now falls again](departed-nodes-keep-room.md).
