# `accept-loss` never ended while a node was dead

Date: 2027-01-07

Found by testers of the operator's tools and of the coordinators.

## How it showed

With servers down and a node dead, or with no node running, `accept-loss --wait 3` had not ended after 20 s. `--give-up-down-servers` did not help.

## The cause

The leader waited for the dead node's recovery before it looked at the flag, and that recovery was waiting for the very servers that the flag gives up. The command
applied `--wait` only to refusals, and this answer was "pending".

## The fix

Down servers are judged first. Each thing that the command can wait for now has a name, which it prints, and `--wait` bounds them all. It goes on past `--wait` only for 2 s after
each count of remaining losses that it has not seen before, so that a short wait does not cut off work that is ending.

## The test

`operators::down_servers_are_given_up_though_a_node_died_with_them` in `crates/control/tests/cluster`, which fails with the old order. A first version of the fix took a steward for
running because it was still in the map. When every node is silent nobody is evicted, and the test for the case without nodes caught that. It now takes a recent renewal.

## The cost

Giving up a very large loss can outlast the default of 120 s, and the command then fails where it used to go on. It is safe to run again.
