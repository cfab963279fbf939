# The last node forgot that its clock was wrong

Date: 2027-01-07

**Found by** the simulator, in seed 332, once an unrelated change had shifted its trace.

**How it showed.** One of two nodes had a clock that was nine minutes ahead, and the other died. A key that was then written to live for 0.4 s was still there a second later.

**Cause.** When a node's clock and the coordinators' disagree, the other nodes' clocks say who is wrong. A node dropped a peer's reading with the peer. With none left it set expiries by the later time, which was its own.

**Fix.** The reading of the last peer to go stands in while there is no other. Its bounds widen with its age, so it stops counting by itself.

**Tests.** That seed, and `the_other_nodes_say_whether_the_node_or_the_coordinators_are_wrong` in `crates/node/src/wall.rs`.

**Cost.** None. A node that has never heard a peer still cannot tell who is wrong, and its keys expire late, as the manual says.
