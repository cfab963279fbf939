# Floors and watermarks: reading any table with no clock and no steward

Date: 2027-01-08

## The problem

Every lookup waited for its steward. An owner answered only after a proof, and a direct read of a pooled table counted only once the steward had vouched for it, again after a proof.
That made three or four round trips in a row, and one paused steward spoiled nearly every auction. The wish is that a reader takes either table of any shard with no message to a steward,
and that an owner answers at once. Both must stay linearizable when a reader has an old map, has been evicted, and has had its clock stopped. No lookup may stall while a shard moves.

There are two questions. Is the reader's *map* still good? And has the *slot* that it found been published, so that no later read, of the other table or of the owner, gives an older value?

## Is the map still good?

| Option | What a lookup reads | Why it lost |
|---|---|---|
| The steward's voucher, as before | A message to each steward, and that steward's proof | It is the cost that is to go. |
| Each member's fence word | Its own fence word, on two servers | A barrier waits for every member. So a dead reader stalls moves, and writes after a server's death, until its eviction 500 ms later. |
| Gates | A word for each table, on its server and on a witness | See below. |
| A floor word in each frame, and a circle read at any time | Three words, and one more in each frame | It is wrong. See below. |
| **A floor, with the circle read after the slot** | Three words for all shards of a round | Chosen. |

**Gates.** Each table has a word with an epoch, a count and a state, on two servers. A steward shuts a late table's gate by itself, and both gates end before any change to the shard.
That is safe, and has one real gain: a write waits about 3 ms for a late table, where it now waits until the map makes that table stale. It lost for four reasons.

- Tables of one steward share a gate, so a reshape shuts lookups out of other shards too, and a moved shard cannot be read until its heir opens a gate.
- A takeover waits whenever one table's server and its witness are both away, so losing a side stops all writes.
- It still needs a floor, for memory that is used again. So it is a second mechanism, with epochs of its own and a protocol to open a gate again.
- A round reads a gate for each steward and server, where the floor needs three words.

Gates were compared on paper, and not built.

**The floor** is in [the manual](../../../docs/internals/floor.md). A lookup reads all words of one circle, and a barrier raises one word of every circle, so the two always meet.
The first draft of it had four faults. The first was found by argument, and the model shows it as the rule `CircleAfterSlot`.

1. *The circle was read at any time after the lookup began, and each frame read its own server's word.* The circle passes. The floor is then raised on other servers, a retired table's memory is used
   again, and the frame that reads it shows a low word. Raising every word would make one absent server hold up all reuse. Reading the circle *after* the slot needs no word in the frames at all, and it can
   share the record's round trip. The record's checksum covers what happens later.
2. *One version served for readers and for reuse.* A word says nothing of a member's late writes. So there are two, and `settled` never passes `floor`.
3. *Circles lay within a side,* so that a reader needs no link to the other. A node that is cut off with a whole side could then read for ever, and no recovery could end, though all data is on the other side.
   That would have weakened the promise about cut links. A circle now has one server of the other side, which costs a reader one more short frame in a round.
4. *Circles were fixed groups.* With 12 servers, four would get half as many frames again. Any three neighbours on a ring spread those frames over all. The price is that 12 of the 220 sets of three servers are a circle, and not 4.

A lookup is judged by the node's *newest* map, if its shard has not been retabled since it asked. So a member can confirm a version at once, without refusing its lookups under way, and while all members are
prompt no word is ever raised.

Words were first raised for every barrier that was 20 ms late. On slow links that sent swaps for each round of cleaning, which could gain nothing, since reuse waits for the members anyway. Now only a retabling or an eviction does it.
A word is read before it is swapped, because a swap that hangs on a silent server holds up its sender's part of every barrier.

**Servers that go.** A restarted server answers under another incarnation, so no reader gets its old word. But the map cannot tell that from a server that an operator has removed while it runs.
So one that has left counts as raised only when its whole circle has left. A drained server stays in the map until the floor has passed its circles.

**What is worse.** If all three servers of a circle are away and a node is evicted, every recovery waits for one of them. Before, a recovery waited only if it needed those servers for the log.
No design without clocks can avoid some such set, since whatever a reader can finish on, a writer must be able to reach. A move's first write also waits for a barrier now, where an owned shard's needed only the giver's word.

## Is the slot published?

With one readable table, a slot is published when that table has it, and the owner holds its answers during the swap. That is how the code stood before. With two tables, one has the slot first.

A slot takes the number of its batch. The steward posts a *watermark*, up to which all its batches are published, and the map gives each shard a *start*. A reader answers only from a slot at or below one of them.
Swapping the tables in turn would need no watermark, but costs each write a round trip and leaves only one table to read.

Writing the model added these rules to the draft.

| Rule | Without it |
|---|---|
| `HoldAfterCatchUp` | Readers see a table turn current before its steward does, and that steward publishes without it. |
| `HeirAfterFloor` | A giver's watermark goes on rising with its other shards, and settles the heir's unpublished swap for a reader with the old map. |
| `StartAboveWatermarks` | The same after a takeover, if the start only covers the versions in the tables. With the log's last number, no barrier is needed for this. |
| `GiverLetsGo` | A shard moves away and back. Its first steward has seen neither move, and answers from its old index. |
| `ProveLoads` | A zombie loads its heir's unpublished slot, and answers a reader whose circle had passed before. |
| `EarlyMissIsOld` | A miss whose circle was read early sees the heir's unpublished delete, and the giver's watermark settles it. |

One guess was too strict. "Absent" was thought to need every slot of the bucket settled, since another key's insert could hide an unpublished delete. The model found no violation without that, because a slot takes
a new key only once its delete is published. So a hot neighbour does not spoil a miss.

## The model

[tools/model](../../../tools/model) has one key, two stewards, three tables, three servers, a reader whose lookups take many steps, and others that look up at once by any map. Its events are a move, a rebuild,
a stale table, a catch-up, a takeover with a zombie, an evicted reader, new circles and a reused segment number. Each of its 23 rules, and the 3 for absence, gives a wrong answer when it is left out.

The usual test visits 2.3 million states in about ten seconds. Two longer ones take every pair of events with two writes, and every three events with one.
The second visited 266 million states in 39 minutes. Both passed, before the early miss was added to the model.

It leaves out versions that wrap, damage, scans, ids, expiry, servers that go, a second takeover, and the insides of the log.

## In the simulator

The simulator reads the servers' real words, and fails a run in which any node could pass with a map that would miss a write. It does so for owned shards too, though nobody reads their tables yet.

| Rule left out | Runs of its script that fail, of 60 |
|---|---|
| `EveryCircle`, `FormerCircles`, `WordsAfterEviction`, `ReuseAfterFloor` | 60 each |
| `DealAfterEviction` | 43 |
| `PublishAfterFloor` | 40 |
| `ReportWhenDone` | 30 |
| `CircleAfterSlot` | 20 |
| `HeirAfterFloor` | 15 |
| `DealAfterRetabling` | 12 |
| `SameTables` | 9 |
| `WholeCircle` | 2 |

The first script for `SameTables` read outgrown tables, and failed in no run: slots in the wrong buckets already send a lookup to the steward. A table that a drain replaces at the same size has no such sign.

A steward dropped the planner's advice if a barrier was pending, which for owned shards had been rare. Now a server's loss raises one for every table there, and a leaving node with a last index missed its move by 100 ms.
Advice now waits for the barrier.

The recovery itself is no slower. In 40 runs with 6 servers and commits of about 2 ms, the time from the eviction to the end of the replay was the same with and without the wait for the floor:
7.6 ms in the median with no writes, and 7.1 ms with half writes. The words are raised while the tail is read and decided.

The heir's first write then waits for one barrier, which is a round trip and a commit. Linearizability does not need that, as the model shows, and it was left out at first. Finality does.
A reader that hears late of an eviction may have had its lease for tables renewed by the zombie after the shard was dealt out. With a map that has the eviction and not the deal, it would pass
its circle and read on by that lease, while a write to the heir ends as unknown. So every change of steward retables the shard.

Nothing was measured on real processes. A direct read still waits for its circle before it reads the record, so it takes three round trips where it took four.

## The watermarks as built

The floor came first (b6acbfed), and the watermarks after it (946de205). The text above was written between the two.

| Choice | Why |
|---|---|
| Every write waits for its swaps in all current tables, in owned shards too. | A reader may take either table of any shard. It costs an owned shard's write one more round trip, and no more verbs. |
| A slot's version is its batch's number plus the steward's *lead*. | One number then covers all of a steward's shards. The lead lets it go on above a new shard's start without a gap in its log. |
| A takeover's start is the most that the open segments could hold. | The state can work that out alone. The log's true last number is known only to the recoverer, and to nobody if the tail is lost. Versions have 47 bits, so the waste does not matter. |
| A watermark is a plain write with a check that covers the incarnation. | A late post only lowers it, and a former life's fails the check, so it needs no swap and no fence. |
| It is posted at once only where a table was changed. | A reader looks for it on the server where it met the fresh slot. The other servers get it with frames that leave anyway. |
| No write is logged while a current table's server is late. | It could not be published, and one that is not logged can still be refused in time. |

The steward no longer holds lookups or scans during a swap, a pooled shard may have copies, and a shard with one current table stays pooled.
What is worse: a paused server holds up the writes to all its tables until it is marked down, and one late table keeps its steward's whole watermark back.

Building it added one rule to the model's. A change that waited to be logged for a stale table was already published, so a catch-up must swap those in before it closes, and later ones must wait for it (`PublishAfterCatchUp`).

The heir's wait for a commit was dearer than it seemed, since it is one more sync on a slow disk. [The check](../../measurements/breaking-the-new-protocol.md) took it out, and has the results of the tests.
