# `add` and `remove` gave new coordinators a majority of the pool

Date: 2027-01-07

## Who found it, and how it showed

The `remove` was a written limit. A developer reproduced it, and found by reading that `add` alone does the same. Two coordinators, a node and one of two servers are cut off and run on.
The rest replace them, and wait for more than half of the servers. After `add` of a third server, with or without `remove` of the far one, they served. All 400 reads on the far side then missed acknowledged writes.

## The cause

The newcomers counted servers in their fork's map, and the old majority in its own. Those two counts need not share a server.

## The fix

A fork stamps no entry, so a server that it has added has none. A pending takeover now ends only if every server in the map answers, or those that do not are fewer than those with an entry (`Round::outweighs_the_rest`).
A plain `remove` is refused while a takeover is pending, and says why. The test is `newcomers_neither_add_nor_remove_their_way_to_a_majority_of_the_pool` in `crates/coordinator/tests/processes/stamps/blind.rs`.

The cost is that a dead server may have to be removed with `--lose-data` though it holds no last replica.

## Why `--lose-data` stayed open at first

Take two histories. In the first, two coordinators and half of the servers are destroyed. In the second, they are cut off with a node.

- The near side sees the same in both. In the first it must be able to go on, or data that it wholly has is out of reach for good.
- The far side of the second has lost one coordinator and half of the servers. With two servers, that is the loss which the store promises to survive, so it must go on.

No message passes between the sides, so only the operator can tell the histories apart. A tie-breaking server would help only by making that server's death stop the store.
The command is [now refused](removed-server-still-in-use.md).
