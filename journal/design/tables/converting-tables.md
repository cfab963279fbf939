# Converting the tables of a running pool

Date: 2027-01-08

## The problem

[Format 4](checked-cells.md) changes a table's geometry and triples its size, so it cannot be rewritten in place as format 3 was. A pool must still open whole, even if it is nearly full.
And the former tables cannot be checked: formats 1 and 2 have no check, and format 3's passes for any misplaced cell. A last one served an old value after one flipped bit.

## The options

| Option | Why not |
|---|---|
| Refuse a shard's writes until it is converted | 87 GB of tables among 10 stewards take minutes. A full pool would need deletes to make room, and could take none. |
| Convert the index in memory, and log by the new positions | A takeover would find a log that fits no table in the pool. |
| Rebuild the index from the logs | A delete that was cleaned away leaves no trace, so keys would come back. |
| **Go on writing the former tables, and convert by an ordinary rebuild** | Chosen |

The rebuild already survives the death of any process, and stalls a shard's writes for one change of the map. Replay and catch-up had to write former cells anyway. The price is that the steward knows two geometries, which `format/src/layout.rs` hides.

## Never one alone

> An acceptance now [checks the table against the logs](../../bugs/tables/accepted-old-log-gives-older-value.md).

A steward takes in a former bucket only from both tables. With one stale it answers `TRYAGAIN`. With one gone it answers `DATALOSS` until `accept-loss`, which deletes nothing.
An earlier entry refused that, because one lost server would then destroy confirmed data. It does not, since acceptance keeps the keys. It only makes an operator say that the table may be believed.

The same goes for the logs of formats 1 and 2, which have no footer: zeros over the end of one look like its end. Their recovery now waits for both replicas, and if one is gone the node's shards wait for `accept-loss`.
That costs availability when a server is away in an upgrade from those releases, since even a log that was stopped in order cannot show it.

## Room

New tables are sized for the keys that there are. The first version kept at least the old size and half more, and a crowded pool with nearly empty tables then never converted, although that would have freed room.

Stewards at first converted whenever the map said that space was ample. But a new leader knows the live data only after a survey, and tables grow at hundreds of MiB a second. So the leader now lets a draft through only if the pool stays under its limit for new keys.
Its first form judged each draft by the map alone, and 48 that came at once left the pool of `tables_that_would_fill_the_pool_wait_for_room` crowded. It now counts those that the map does not show yet. A conversion that waits takes no other rebuild's turn.

## Where the two differ

A record shows that a slot was once true, and not that it is the last, so some differences cannot be decided. Those slots are lost, and their keys answer `DATALOSS`.

| One table has | The other has | Verdict |
|---|---|---|
| A slot that its record bears out | Noise, or a slot that points at nothing | The first |
| A slot that it has at another position too | Anything that is borne out | The second, since the first is a stray copy |
| A used slot | A slot that was never used | The first, unless it may be left over |
| A slot that is borne out | One whose version seems to have a high bit flipped | The first, since writers passed over the second |
| A slot whose key is elsewhere in some other way | Anything that is borne out | Lost |
| A used slot | One that leads to an equal record, as when a replay has passed over the first | The later |
| A used slot | An emptied one, or another used one | Lost |

The third row is a judgement. A cell that is copied over a never-used cell of its own bucket, whose key is then deleted before the upgrade, leaves the same bytes as a live key whose slot was wiped.
Calling that lost would make every wiped page a loss of confirmed data beside a good replica, so at first the used slot always won.
An independent check then showed the deleted key coming back on the real programs, and a wrong answer is worse than a refusal.

The two cases can mostly be told apart. A copy needs a source: a cell in the key's buckets that has a later version in the other table, in a bucket from which all of this bucket's extra cells could have come.
A wiped bucket has none, since its dozen keys have a dozen different second buckets. Keys take a bucket's cells in order, so a never-used cell before a used one was wiped. And once a table has shown one wiped cell, it is the damaged one for the rest of the shard. Only what is still in doubt is lost.
The price is that a bucket's last slot, if it alone is wiped, can now be lost beside a good replica. The simulator's test that no such damage loses a key had to leave that case out.
The simulator later lost a wiped slot that was not the last: the one cell after it was noise in the same table, so no gap showed. Where a cell is illegible, the other table's now says whether it was used.
Two separate strays that each land in their key's second bucket, which is the same one, would still pass for a wipe.

That check found two more faults. Another shard's bytes passed format 3's check, so their keys showed in scans after being deleted. A slot's record is now always read, and must be of this shard.
And a wiped table of 50,000 keys never settled, because the reads for its verdicts were all forgotten at 8,192. Positions now wait their turn.

The old rule for passed-over slots took any version bit. A stray empty cell with version 2 beside a true slot with version 5 fits that too, and would have made the key absent. Only bits far above the difference count now.

Two more rules were built and taken out. One settled a shifted run of cells by letting each key keep the lower of its two positions. The simulator then read a key as absent, at the 28th seed of `misplaced_bytes_in_a_former_table_give_no_wrong_answer`.
The rule needs the verdict at the other position to agree, and that bucket may be in memory already, where no verdict is taken. The other let a cell with a check beat one without, which a stray empty cell over a bare one defeats.

## Asking the batch

A second independent check judged that price. To refuse is right where nothing can tell, but the test should not have dropped the case, and it was no rare one.
A batch's trailer names the position of each slot that it wrote. If that is the position in doubt, the other table was wiped there. The steward now seeks the record's batch within 160 KiB on either side, for at most 8 MiB at a time.

| Simulated upgrades with wiped cells, of 600 | Runs that lose a key, without the trailer | With it |
|---|---|---|
| The tables never grew | 102 | 0 |
| They had grown half a second before | 92 | 92 |

The test has its case back. In 1,000 runs with misplaced bytes and many deletes, no key came back either way.

A rebuild logs no position, and a batch from before it speaks of other tables. So only a segment that is younger than the tables counts, and the second row had hardly any.
That part stays open, as a known issue. It costs a key only if one of its slots is wiped, and it has not been written or cleaned since its table last grew.

## Damage to both tables

A third check copied two cells over the next two unused ones in one table, put noise opposite the second copy, and deleted the keys. One came back on the real programs. There were two holes.

| Hole | Now |
|---|---|
| The second copy stood in for the noise, and so made the first look like a wiped slot's true twin. | It stands in only if no single run of bytes can have brought both. |
| A slot opposite noise won unasked. | If it may be a copy, its batch is asked. It is lost if that names another position, or if none can say and its own table has it twice. |

A stray copy opposite noise still wins if its table has grown since, or if the noise also covers the cell that it came from. Its bytes are then those of a true slot opposite noise.
To refuse it would lose keys to one flipped bit, for the sake of two faults in the same 16 bytes of two servers.

## Why the last two refusals stay

> [Disputed slots](disputed-slots.md) replaces this section's conclusion, and the verdicts above that call a slot lost.

A later attempt to remove both known issues found that no rule can. In each, two histories with one fault leave the same bytes, and the right answers differ.

| Case | One history | The other |
|---|---|---|
| A bucket's last slot | A rebuild put key K in cell 2. Cell 1's key was overwritten twice. Cell 2 was then wiped in table B. | K was in cell 1, and that was copied over the unused cell 2 in table A. K was deleted, and another key took cell 1. |
| A lone table | K was never stored, or was deleted and cleaned away before a rebuild. | K is live, and its cell was wiped. |

The logs would tell them apart, but only while no segment with a delete has been cleaned. A dead record may outlast its delete, so finding K's record shows nothing. A scan of the logs would thus pass the simulator's short runs, and help no pool that has run for a day.
Two cheaper signs are sound: a source that holds another key must be two versions on, and its record must be younger than the tables. They were not built, since cleaning soon gives every neighbour both.

So the choice is between a refusal and a guess. Neither refusal destroys what an operator cannot get back. `accept-loss` keeps a lone table's keys, and the dump with which an upgrade begins has a doubtful slot's key just if that was live then.
