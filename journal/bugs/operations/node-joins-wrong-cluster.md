# One wrong address of three made a node join another cluster

Date: 2027-01-07

A tester of the coordinators gave a node two coordinators of one cluster and one of another. In 4 to 8 of 18 starts it read the other cluster's values,
and acknowledged writes there.

The node took its cluster from the first map to arrive, and refused the rest from then on. It needs no lease to forward requests.

A node now asks for no map until a majority of its list has named one cluster (`Coordinators::identify`). From then on each renewal names that cluster, and a
coordinator sends maps and deltas only on links that name its own. So deltas need no cluster id. Dropping early maps at the node was the first idea, but the
coordinator would take them for delivered and send only deltas afterwards.

A link that has for 2 s led to the same coordinator as another link, and is out of its place in the list, is dialled again. Before, a name that had once
been wrong left the node with two links to one coordinator for good. That part has no test of its own.

The test is `library::lists::a_node_joins_only_the_cluster_that_most_of_its_list_names` in `crates/cli/tests/operations`.

Joining takes one more round trip, and a majority of the list must answer. A node whose missing coordinator is the leader waits until another leads.
