# A node that was cut off stopped with its last indexes

Date: 2027-01-09

An independent test of the fix for [a paused server](paused-server-ends-a-last-index.md) found it.

## How it showed

A steward was cut off, two of three servers restarted, and the node got one SIGTERM. It exited, and 825 to 920 of about 2,200 keys whose records survived answered `DATALOSS`.

## The cause

A node that had seen no loss and reached no server was free to stop, so that the nodes of an ended cluster would. But behind a cut it can see no loss.

## The fix

Such a node now stays unless every server that its map shows as up refuses connections (`steward/last_index.rs`). The servers of an ended cluster do.

## The test

`a_node_stays_while_the_whole_cluster_is_silent_and_stops_once_that_has_ended` in `crates/cli/tests/operations/last_index.rs`.

## What it costs, and what it does not cover

- A steward that is cut off, or whose cluster's hosts are switched off, needs a second signal even if nothing is lost. Dropping such a `Store` can take 10 s.

## Behind a firewall, 2027-01-10

A review found that a firewall which refuses connections passed for the pool's end. Refusals now count only if the other end closed the last link that worked, or if its host took a connection since, as that of a paused process does.
`tools/known-issues/cases/firewall_ends_a_last_index.py` shows it, and stopped the node before. A rule of `reject` for all packets did not show it there, so the case resets only new connections.

A firewall that also resets open links sends what an ended process sends, and so does one that begins while the servers are paused. To stay then would keep the nodes of every ended cluster from stopping.
`a_firewall_that_resets_an_open_link_does_not_show_its_servers_end` in `crates/node/src/channel/pool/tests.rs` is expected to fail.

## A rule that the fix hid

With the fix, `sabotage::rejoin_to_bequeath` searched for four minutes and found no failing run, since a cut-off node now stayed even with that rule off.
Each now has its own switch, and the test of joining again runs with the other off. The first test of `Rule::StayThroughCut` found nothing, because a simulated node never gave up on the coordinators as the command does. `Fault::QuitIfFree` does that.

## Resets while the coordinators run, 2027-01-10

The packets cannot tell that firewall from a server's end, but a node that hears the coordinators knows that its cluster has not ended. Such a node now stays with a last index, whatever the servers' addresses answer.
`tools/known-issues/cases/firewall_resets_links_to_the_pool.py` shows it, and stopped the node before.

The first attempt stayed only while the map showed the server as up. The node still stopped a second later, since the leader marks a server down that the stewards cannot reach.

The cost is that the last steward needs a second signal if all memory servers were killed and the coordinators run on. Once those have ended too, it stops a second later than it did.
A firewall that also resets the links to the coordinators leaves the node nothing to go by, so the test above is still expected to fail.
This hid the rule of joining again once more, until it too was put under `Rule::StayThroughCut`.

## No more guessing, 2027-01-10

Three fixes had each made the guess harder to fool, and a firewall that also resets the links to the coordinators still fooled it. No fourth can exist, since the packets are the same.
So the guess is gone, with all that fed it: the refusals and listeners that the driver reported, three flags on each link, and the time at which the coordinators were last heard.
A node now stays until it has seen that something else holds its indexes, or until a second signal.

The cost falls on whoever kills the pool and the coordinators before the nodes. Each steward then needs a second signal, as it already did if those hosts were switched off, and dropping a `Store` that has shards takes 10 s.

The two tests that required the node to stop by itself now require it to stay for 3 s after every other process was killed, and to stop on the second signal.
