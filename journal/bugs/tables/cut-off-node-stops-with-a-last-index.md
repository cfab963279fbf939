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
- If a firewall makes the cut by refusing connections to every server, the node still stops.

## A rule that the fix hid

With the fix, `sabotage::rejoin_to_bequeath` searched for four minutes and found no failing run, since a cut-off node now stayed even with that rule off.
Staying through a cut is part of joining again to hand indexes on, so the rule's switch now covers both.
