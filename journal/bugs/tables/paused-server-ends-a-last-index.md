# A leaving node dropped its last indexes when the last server paused

Date: 2027-01-09

An independent test of planned work found it, together with its opposite.

## How it showed

Two of three servers were dead, and a node that was told to stop rightly stayed. The third server was paused for 3 s. The node exited, and 768 of 2,179 readable keys were lost.

When instead the coordinators and the third server were killed, all nodes ignored SIGTERM, though nothing was left to save.

## The cause

The node went by whether its map showed a server as up. A paused server is down there, and without coordinators a dead one stays up.

## The fix

Once a loss is seen, the node stays until each server in its map has *ended* (`steward/last_index.rs`). For that, its address must refuse connections or lead to another process,
and the node must not itself have given up the last link that worked. The second half is there because a firewall that rejects packets refuses connections too, but leaves open ones silent.
The same sign shows a node a loss that its map cannot, while the coordinators are away.

## The test

`a_node_stays_while_the_last_server_is_paused_and_stops_once_that_has_ended` in `crates/cli/tests/operations/last_index.rs`.

## What it costs, and what it does not cover

- If the servers' hosts are switched off after the map shows a loss, a node stays until they are back or removed, or it gets a second signal.
- A firewall or proxy that resets open connections and refuses new ones looks just like the end of the process.
