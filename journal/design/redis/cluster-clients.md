# Cluster clients

Date: 2027-01-10

## The problem

An exchange that runs Valkey Cluster has cluster clients in its bidders, and none of them would connect. Any node takes any key, so no slots are needed. The hard part is what a client does when its node dies.

## Options

Each was tried with redis-py 7.4, ioredis 6, valkey-glide 2.7 and redis-rs 1.8 at their defaults, with four nodes, of which the client's was killed twice in a row.

| What a node says | Result |
|---|---|
| It alone, with every slot | Not built. redis-py replaces the nodes that it was given by those that it is told of, so it would know no other. |
| Slots dealt over all nodes | Not built. A batch would be cut into one request for each node, and cross the network twice. |
| It has every slot, and all others are replicas | redis-py and ioredis go on. Glide asks all that it knows and wants a majority, which never comes. It logged that, and a scan timed out. |
| The same, with only one replica | Glide goes on, since it chooses freely between two. But redis-rs was stranded by the second kill. Most clients ask only after a failure, when the one replica that they hear of may be the node that has just died. |
| All replicas, but only one for a client that calls itself Glide | It passed twice, and then Glide's connection timed out. Given three nodes to begin with, it still heard three views, and its retries took about the 2 s that it allows. |
| All replicas. To Glide, every node names the same two, chosen by the client's address | Chosen. The second of the two claims the slots itself, so Glide need not wait for an eviction, and the others outvote it at the start. |

A node learns the others' ports from the map, where each member's row has the address that it gave when it joined.

It is off by default, because exporters and some clients change their behaviour when `INFO` says that a cluster is there.

## What the clients limit

- The blocking client of redis-rs dials a dead primary until its retries run out. It asks for the slots only after a `MOVED`, which a dead node cannot send.
- Glide asks at most once in 15 s, so a kill soon after it has connected costs it that long.
