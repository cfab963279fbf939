# A node reported no trouble while no shard had a steward

Date: 2027-01-07

A tester of the library killed both stewards. A bidder without shards then answered no key, yet its `trouble` was `None` and its `/health` gave 200.

The check looked at the node's lease, the pool and lost data, and not at the stewards. A node now looks ten times a second whether each steward that the map names is a member and answers.
If one has not for 2 s, the trouble is `NoSteward`. A shorter wait would have every node fail its health check at each ordinary failover.

The test is `library::outages::a_node_is_in_trouble_while_a_shard_has_no_steward` in `crates/cli/tests/operations`. It costs a pass over the shards' rows when they have changed, at most ten times a second.
