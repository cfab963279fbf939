# `status` claimed to survive a rack while a coordinator was cut from the nodes

Date: 2027-01-09

An independent test of durability found it.

## How it showed

A follower was cut from all nodes, and `survives_rack_loss` stayed true. After another rack was lost, all of 100 puts were refused.

## The cause

The claim counted each coordinator that answers the leader. A node needs grants from a majority.

## The fix

For each rack, every other node must have been heard in the last 1.5 s by a majority of coordinators outside it (`control/src/racks.rs`). Their gossip already says whom they hear.
The advice names a node that is not. It costs a look-up for each member in each piece of gossip.

## The test

`a_coordinator_that_the_nodes_do_not_reach_helps_to_survive_no_rack` in `crates/control/tests/cluster/racks.rs`.
