# An index is kept until something else is seen to hold it

Date: 2027-01-08

## The problem

When both table servers of a shard are lost, the steward's memory has the last index. The [first fix](../../bugs/tables/drain-drops-last-index.md) kept such shards
where they were, by the map. That left a drain under way, SIGTERM, and any move that commits before the map shows the loss.

Going through each place that drops an `Index` gave this list:

| Way | Where it was dropped |
|---|---|
| A move, whether for a drain, a signal, balance or a trade | `Reshaper::follow`, at the new epoch |
| Pooling, a budget that no longer fits, or the end of a pooled shard's rebuild | `Loader::review`, within 10 ms |
| The last node leaves, or a hand-over stalls for 30 s | The process exits |
| An eviction, or giving up the lease, while the process lives | `Node::end_life` |
| Adopting a draft | Not one: the image replaces the index, and is whole |

All four decided by the map, which is late. We had guessed 200 to 300 ms. In a simulator trace with two of three servers dead it was 1.08 s.

## Options

1. **Block.** Record whether a drain is an operator's, and hold such shards. It is small, but leaves the race, and a node that has to go can only wait.
2. **Ask the tables before proposing the move.** The servers can die between the answer and the commit. Only an answer from after the point of no return counts.
3. **The giver keeps the index, and the two nodes agree on it by messages.** It costs no commit. But the heir must know from its first moment, or it answers `DATALOSS`,
   tells the cleaner that nothing points anywhere, follows `accept-loss` or moves the shard on. A message can be later than the map.
4. **The same, with the fact in the map.** The move sets a mark in the same version, and the heir clears it. This is what we built.

Only the fourth was built. It costs one more proposal for each move of an owned shard, and the giver's memory until the heir has loaded. A drain ends that much later.
Pooling frees memory up to one heartbeat (80 ms) later. The usual load still comes from the tables, so a healthy cluster sends no slot between nodes. None of these costs was timed.
Loads do not wait for the giver's memory, since two nodes that trade would wait for each other. The caches shrink instead.

The move is a new proposal, `Bequeath`, so `Reshape` means in old logs what it always did.

## Why a supplied bucket is right

The giver's index is frozen and flushed, so it equals the tables as the heir found them. A bucket can change only in the heir's memory, and the heir takes only buckets that are not there.
That leaves these cases:

| Case | What keeps it right | Named rule |
|---|---|---|
| The heir wrote a bucket and dropped it. | It takes no bequest from then on. It drops nothing while it expects one, until a table has answered. | `InheritUnchanged` |
| The shard moves again. | The state machine refuses that while the mark stands. | |
| The heir dies. | The mark goes, unless it forbade writes. | `SoleBequestUnchanged` |
| The giver dies. | The mark goes with the member. What was supplied stays right. | |
| The tables come back. | Slots keep their positions and versions, and the heir's changes are logged as missed, so catching up works as ever. | |
| The tables are replaced. | The giver compares their birth. | |
| The giver was evicted with changes in its log. | Those slots are supplied as lost, since the recovery may have acknowledged them. | `BequeathNoUndecided` |
| The recovery pointed a table at its copy of a record. | An evicted giver is used only when the tables are gone for good. Otherwise the cleaner would free a copy that a returning table points at. | |
| A round freed records while nobody had the index. | The offer abandons the present round, and slots in segments that are gone or younger are supplied as lost. | |

## What the tests found in the first version

- **The cleaner threw the records away before the evicted node was back.** In 54 of 78 runs with no write at all, slots arrived as lost. The heir had said within milliseconds that
  nothing pointed at the victims. It now holds that word back for 5 s after a recovery. Waiting for `accept-loss` would stop all cleaning, and with it everyone's writes.
- **A move a second after the loss still counted as one with tables,** so its heir could write, and the heir's death ended the bequest. The giver now says whether it sees a table itself.
- **A shard with a good table can have its last index in memory too.** On real processes a node stayed with ten such shards, whose relocations could not commit on one server.
  It would have stopped after 30 s. If one of its open segments is on the two lost servers, a recovery then drops the tables of all its shards. So the log counts too.
- A script for `InheritUnchanged` failed in none of 2,000 runs. We had slowed the loader, but the reaper's first walk fetches pages too, so the heir's index was most likely whole at once. A larger table and a loss within 70 ms show it in the second run.

## What is left

- A shard with changes in the log cannot move until a second server is there. Under load that is the usual case, so the node waits and says so.
- An index is lost by a third failure: the giver's death before it has supplied, or the death of an heir that was allowed to write.
- An evicted steward's index is not taken if its heir has written and dropped a bucket, or if the shard has changed its epoch again.
- A part of an index is still dropped when its tables are gone, and cached values are not handed on.
- A second signal and SIGKILL are crashes. So was [dropping a `Store`](../../bugs/tables/dropped-store-loses-last-indexes.md).

## Tests

`tools/sim/tests/simulate/last_index.rs` loses both table servers at 13 moments around a move, a drain and a shutdown, and in a pooling and an eviction. Nobody accepts the loss, so the tables come back only from a whole index.
Ten of those scripts run 78 seeds each, and passed 500 each once. Six named rules each make a run fail. `crates/cli/tests/operations/last_index.rs` passes the indexes through three real nodes.

Two tests in `crates/control/tests/cluster/operators.rs` changed, since a last index may now move. One expected every drain to be refused, and now has no node with the memory.
The one that was expected to fail asked that no such shard moves. It now asks that each is bequeathed, and that the giver stays until the heirs have them.
