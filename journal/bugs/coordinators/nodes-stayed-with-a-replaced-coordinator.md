# Nodes stayed with a coordinator that had been replaced

Date: 2027-01-09

Found by an independent test of maintenance.

## How it showed

A coordinator was replaced by name while its old host ran on, and the other two were restarted. `status` was healthy. When one more coordinator died, every request got `TRYAGAIN`, though two of three served.

## The cause

A node dialled a coordinator again only if the link closed or fell silent. The old process answered every renewal, without a lease, so no node ever looked its name up again.

## The fix

A coordinator that has been replaced is always in doubt: the pool shows it a later era, or it cannot read the pool. One in doubt now closes each node's link after 2 s of refusals, and the node dials the name again.

The first attempt, b44d8ace, had nodes drop any link that brought only refusals for 2 s. Nodes that were left out for their cuts then reconnected to the followers, which counted them twice and so took the lead. The simulator showed that, and it was undone.

## The test

`names::a_coordinator_in_doubt_makes_its_nodes_dial_again` in `crates/coordinator/tests/processes`.

## The cost

Nodes reconnect every 2 s to a coordinator in doubt. The first new dial still goes to the remembered address, so the move takes about 4 s.
