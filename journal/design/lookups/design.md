# The node's design, and what it rejects

> Partly replaced by [floors-and-watermarks](floors-and-watermarks.md). A lookup no longer needs its steward.

Date: 2027-01-05

## The problem

Memory servers cannot refuse anyone and a lease cannot stop a verb that is already on the wire. So each
late verb must be harmless, and durability must not rest on a clock. We started from a design with
private appends, a fence word read after each append, an index that only moves forward, one reshape
operation and a decide-once recovery. This entry has the places where we left that design, and why each
is as safe. They were reasoned out before any code ran, and then checked by the simulator, which also
shows each rule to be needed ([simulator](../testing/simulator.md)). Nothing here was chosen by measurement unless it gives a
number.

## Whole designs rejected

| Option | Why not |
|---|---|
| Everything one-sided, with replication by compare-and-swap | Every lookup is two dependent reads of a one-core server, and a hot counter is a storm of failed swaps. Kept as the pooled mode; [cold-lookup](cold-lookup.md) has its numbers. |
| Values partitioned into the nodes | They have room for a fifth of the data. |
| The whole index on every node | 80 GB at full size, and each put would go to 40 nodes. |
| A log or tables private to each epoch | It needs no swaps, but a move would copy the table, which is what makes moves slow. |

## A version for each slot

The first design put the shard's epoch and a sequence number in the slot. Next to a 32-bit tag and an
address there are 44 bits. Split as 20 and 24, a shard that moves every 10 s runs out of epochs in four
months. So the version just counts the slot's changes, which lasts 55 years at 10,000 a second.

This is enough because only committed records are ever swapped in, every committed record is in the
decided tail or already in all tables, and recovery writes the tail's last version plus one. An evicted
node's late swap expects a content that has gone and cannot recur.

## Write-back as a queue, not a dirty set

A dirty set saves swaps for hot keys, but needs the last content written to each table, and a read when
that is in doubt. A lane already has at most one record in flight, so a hot key costs one swap for each
commit however often it is written. We send every swap right after the commit, in order, on frames that
leave anyway. The tail that a recovery must replay shrinks from 100 ms of writes to about 30.

## One rule for reusing memory

Segments and tables each had their own rule, and tables needed empty slots that never recur. Now an
extent of either kind is reused only when every member has said that its older verbs are answered, and
every evicted node is fenced on that server with no connection left. Tables can then start as zeros. It
needs one thing more from the memory server: a node's new connection closes its old one. The price is that
a paused node holds up all reuse until its connections time out, which is 2 s.

## Sessions instead of broken links

Once-only writes and ordered invalidations each had their own cases for a broken link between two live
nodes. Numbering frames and sending unconfirmed ones again removes all of them. The confirmation also
serves as the sharer's answer to an invalidation and as the origin's receipt for a reply.

## Cleaning from the index, and repair as cleaning

The first design read each victim whole and asked each record's steward about it. At 60% full that reads
1.7 bytes for each byte put, most of them dead, and sends a message for each record. But the stewards
have the index: a walk over 2M slots finds the live records of every victim at once, and counts the live
bytes of all other segments on the way. No dead record is read and no message crosses between nodes.

A segment that has lost a copy is then just a victim, so there is no code for repairing segments or for
draining a server. It writes two new copies where one would do, and costs node CPU for each record.

## The owner finds hot keys

A sketch on each asker sees the coldest of 2,400 hot features 8 times a second, so needing two sightings
would leave a third of those uncopied after 250 ms. The owner sees the same key 85 times a second and
also sees its writes. With the sketch there, every asker gets a copy on its first lookup.

## Proposals without replies

Each request to the coordinators is conditional, and the node repeats it until the map shows its effect.
A reshape whose epoch matches always ends the epoch, even if the move is no longer possible. That replaces
the second proposal that was to defeat one that timed out.

## Wrong guesses

- We thought hedging an append was free. Calling a server slow 2 ms after a frame was *sent*, however
  much was queued, made a bulk load append 2.4 times its data and fill the pool. A server is now slow only
  while it is silent, and hedges have a budget.
- We let stewards hold writes that waited for space and retry them every 2 ms. With thousands waiting,
  the retries took the CPU that the cleaner needed, and 3M lookups/s collapsed to a p50 of 27 ms. Writes now
  wait at their origin, where waiting is free.
