# `drain` called a server empty that had only restarted

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

A memory server crashed during its drain and was started again. `drain` exited with 0 and "is empty and can be stopped", while up to 15 segments were short of a replica and the new
process was being filled.

## The cause

Any server that had left the map counted as drained, however it had left. A node that was evicted during its drain did too, though it rejoins and takes shards.

## The fix

The replicated state lists the servers and nodes that left because their drain ended. For any other, `drain` fails and says what to do.

## What lost

Letting the restarted server inherit the drain would spare the operator a command. It was not built, because a server that restarts after a planned stop is meant to be used again.

## The test

`operators::a_drain_is_not_done_when_its_server_restarts` and `operators::a_drain_is_not_done_when_its_node_is_evicted` in `crates/control/tests/cluster`. Both fail without the fix.

## The cost

A drain of a node that dies meanwhile now fails, where it used to succeed after the recovery. The state keeps up to 1,024 ids of each kind.
