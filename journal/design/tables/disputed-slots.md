# Disputed slots, and cleaning beside a refused shard

Date: 2027-01-08

## The problem

[The conversion](converting-tables.md) wrote "lost" into both tables wherever it could not decide between them. That destroyed the good replica, and `accept-loss` then deleted the key.
And while a shard had a lone table, no cleaning round could end, so all writes stopped.

## What nothing can decide

In each row, two histories with one fault leave the same bytes within reach, and the right answers differ.

| Case | One history | The other |
|---|---|---|
| A lone table | K was put, and its cell was wiped. | K was put and deleted, the delete's segment was cleaned, and the table was rebuilt. |
| A key in one table | A rebuild put K in cell 2, which was wiped in table B. Cell 1's key was overwritten twice. | K was in cell 1, which was copied over cell 2 in table A. K was deleted, and another key took cell 1. |
| Two keys in one cell | K is live. A copy of L landed on it in table A, and L was deleted. | The same, with the keys and the tables swapped. |

In the last two, the segments with the telling changes have been cleaned. The records are in both histories, since a dead record can outlast its delete.
So any rule that answers is wrong in one history, and these keys are refused until an operator accepts them. An acceptance that keeps the key in the first history of row two must bring a deleted one back in the second.

## What is decided now

A slot in doubt is *awaited*, as one is whose good replica is away. That already keeps both cells, keeps the records from the cleaner, and keeps new keys out of the bucket.

| Evidence | What it settles |
|---|---|
| The cells differ in one bit | Both had the same slot, so the one that its record bears out is true. A batch from the time of a rebuild used to overrule that. |
| That bit leads to an older record | The record whose batch has the cell's version is true. A recovery in place adds one to a version without logging it, so between a record and the very next one an operator is asked. |
| All logs, if no segment was ever cleaned | A slot is live if no logged change can have replaced it. |
| Only one table has shown damage | An acceptance takes the other's cells. It is not done unasked, since the other may have damage that does not show. |

| Simulated upgrades | Runs | Before | Now |
|---|---|---|---|
| Wiped cells in tables that had grown | 600 | 92 lost a key, as measured earlier | None needs an operator, and on a later commit one did |
| Misplaced bytes in one table | 300 | Not counted | 143 need an operator, and all then have every key right |
| The same, dense, then many deletes | 400 | Not counted | 330 need one, and all then have every key right |
| The same, sparse, in grown tables | 600 | Not counted | 337 need one. In 5, keys are wrong after the acceptance. |
| The dense case, with cleaning and a steward's death before the acceptance | 300 | Not counted | 252 need one, and all then have every key right |

Two of those five were traced, on an earlier commit. Neither table showed damage, so they are the last two cases above. Their logs were complete, and a finer reading of them might have decided.

The figures after acceptance are from 039aa588, which kept a key that only one table has. They were not measured again after the first wrong turn below was undone, which can only turn kept keys into absent ones.

## Saving what cannot be decided

Added on 2027-01-09. We looked again for evidence. A record's checksum shows that it was written, and its batch shows where, but the delete is what tells the histories apart, and cleaning leaves nothing of that.
The old release's dump reads one of the same two tables. So the store cannot decide. But an operator can, who knows which users were erased, and `accept-loss` destroyed the record without ever naming its key.

| Option | Verdict |
|---|---|
| Keep the value under another key | That key is in another shard, so a steward would have to write as a client. It could also collide with a user's. |
| A flag that keeps all keys in doubt | It decides for keys that nobody has seen. |
| A scan that lists a steward's disputes | A steward knows only those in the pages that it has read, and at most 4,096. An acceptance also gives up those that it meets later. |
| **The command compares the two tables itself** | Chosen. It sees every difference, and the node is unchanged. |

The command reads each record that either table leads to where they differ. It leaves out the keys for which the cluster has an answer, and syncs the rest to a new file of JSON Lines, which `load` reads.
Its request names the shards that it has saved. The leader refuses it while another is in dispute, and tells no steward to give such a shard up. A check in the command alone would miss a shard that is reported just after it.

The test of the emptied slot now has 40 keys. Exactly one is refused, and stays so if the file cannot be written. After the acceptance and a `load` of that file alone, all 40 are right.
A test with 5,700 disputed keys of 6,000 found an older fault. The 300 that were left lay in the last buckets, and did not fit a table that was sized for 300. The steward tried that same size 8,089 times in a minute, and never converted the shard.
A conversion now asks for half more than a size that has proved too small.
The simulator's operator saves nothing, so only tests on real processes cover the file.

Two things stay, and [the promises](../../../docs/promises.md#what-is-not-promised) and the upgrade steps now say so.

- **Damage to both tables** can bring a deleted key back, and not only in one cell. A table that has shown damage yields to the other, which may have a stray copy that does not show. The same bytes in both pass as true.
- **From 0.2.0, one paused server stops nearly every shard.** That release sent a slow append again to any of its spare segments, and left no trace of it in the others. So each open segment may hold the last acknowledged write, and one replica of zeros cannot show that it does not.
  Nearly every node has a spare on any given server of six. To go on without it would be to believe one unchecked replica.

## Wrong turns

- *Keeping the likelier slot when no table, or both, have shown damage* (039aa588). That let `accept-loss` bring a deleted key back, which it never had. An operator expects absent keys and can load them again, but nobody would look for an erased user. The key is given up instead.
  039aa588's test on real processes asked for the key to be kept, which no rule can do without the revival. Its replacement asks for exactly that key to be absent, every other to be right, and the key to be storable again.
- *Giving the key up with a plain lost slot.* That lacks the position's tag and version, and `accept-loss` then waited in vain. The simulator's tests passed, and only the test above showed it.
- *Any delete of a near version counted as the slot's end.* Seed 10 still failed. Leaving out deletes from earlier tables, and those whose predecessor is logged, left 1 run in 300. Within the slot's own epoch only its own position counts, which left none in 600.
- *Keeping the signs of damage in the steward's memory.* Mending removes them, so after a restart 7 runs of 400 lost up to 178 of 200 keys. The map now keeps them.
- *Taking the first table between two keys.* It lost the live key and brought back the deleted one, in the same run. Both are given up instead, once their values are saved.
- *Letting the case `server_dies_in_an_upgrade` accept the loss first, and calling it fixed.* That was a weaker test of the same refusal, so the case and its known issue are back.
- *Blaming no table when the logs show a slot to be live.* The new test then lost a key at its ninth seed.

## A wrong answer that this found

With dense misplaced bytes and then many deletes, a deleted key came back unasked in 3 runs of 300. A stray emptied cell was mended into the good table, where it made the unused cells before it look wiped.
Only a used cell counts as that sign now, and a table is not taken for the wiped one if the other has shown wipes too. None of 2,500 such runs failed afterwards.

## Wipes in one table do not vouch for the other

Added on 2027-01-09. [A test on real processes](../../measurements/breaking-disputes.md) wiped three cells of one table, and put stray copies of 12 deleted keys at other cells of the other.
In four runs of four, 9 to 12 of them came back unasked. A table that had shown wiped cells still lost every dispute over an unused cell, against the rule that one table's damage decides nothing unasked.

That rule is gone, and those keys now answer `DATALOSS`. The price is that one long wipe can need an operator, if the table had grown and the pool was cleaned: in two such runs, 509 and 130 of 3,000 keys were refused until `accept-loss`, which kept them all.
An acceptance still brings the 12 back, since only one table has shown damage. Giving every disputed key up would stop that, but would cost keys after a single fault.

Reading found one more way to blame the good table. An acceptance writes a lost slot to both, and if only the damaged one gets it, the next steward took the other's unused cell for a wiped one. A lost slot now blames nobody. Only a unit test shows this.

## Strays from an outgrown table

Added on 2027-01-09. [A second test](../../measurements/breaking-disputes.md#a-second-attack) brought deleted keys back with damage to one table alone. It copied their cells from a table that the shard had outgrown, which stays in the server's memory.

Two rules assumed that a stray comes from the present tables, where its delete leaves an emptied cell. A rebuild to another size drops those cells.

| Rule | What it did with such a stray |
|---|---|
| A used slot beats an unused one, unless a cell nearby may be its source | It answered the key unasked. The tester had not suspected this rule, which reads no logs. |
| A slot is live if the logs show no end for it in the present tables | It did the same. |

Both then blamed the good table, so an acceptance took every other stray too.

| Option | Verdict |
|---|---|
| Ask an operator about every slot that is older than its tables | One wiped page would refuse all its keys. Not built. |
| Count the inserts and deletes in the logs, to learn which table has the right number of keys | Exact, but it must tell which batches committed, and helps only a pool that was never cleaned. Not built. |
| Let any later delete with a near version cast doubt, at any position | Seed 6 of `misplaced_bytes_in_one_former_table_cost_no_key_when_accepted` then gave up 12 live keys, since neither table was blamed. |
| **Each rule makes a slot only likely, and that wins once the other table has shown damage** | Chosen. A stray can then win only if both tables are damaged. |

The logs still decide alone if no delete with a near version lies between the slot's put and the first epoch that is known to have had the present tables.
No log names its table's size, so that is the first epoch with eight puts, from which on every change fits the present size. Eight puts can fit a table of a few buckets by chance.
Zeros still yield to a cell with a check, since 0.3.0 left no zeros in a table that it rebuilt.

| Runs that failed | Runs | Before | Now |
|---|---|---|---|
| The tester's script, on real processes | 3 | 3 | 0 |
| Simulated strays from outgrown tables, then an acceptance | 300 | 32 | 0 |
| The same after a flood of writes | 100 | 0 | 0 |
| Wiped cells, with no operator | 300 | 0 | 0 |
| The same in tables that had grown | 600 | 2 | The same 2, which need an operator |
| Dense misplaced bytes, with and without a late acceptance | 450 | 0 | 0 |

So these runs show no price. By reading, there is one. Whole buckets that are wiped in a grown table of 0.2.0 or earlier now need an operator, if the pool was cleaned and none of their keys was written since.

An independent test of that fix found a third such rule. A bare cell with version 4,096 passed for one with a flipped bit beside a stale copy with version 1, so a budget got its first value back.
That rule now also needs other signs of damage. A cell whose version really had flipped, and which then missed a write, needs an operator if it is its table's only damage.

The tester then made the good table seem damaged in three ways, each of which brought deleted keys back. Two had one cause: a table was blamed for losing any verdict, even one that proves nothing.
A table is now blamed only where a cell of its own is shown to be false. The simulated runs in the table above came out the same.

| What blamed the good table | Now |
|---|---|
| A key was deleted and stored again with the same value, and its stale cell had the later version. | Equal records blame nobody. |
| Made-up bytes passed the check but led to no record, and faced zeros. | Zeros yield only if the record was read. |
| A stray's lost slot went into both tables, where the unused cell before it then looked wiped. | A lost slot is no such sign. |

One way is left by reading, and no test has shown it. A batch that was logged during a rebuild names a position in the old table. If that fits the new one by chance, and its segment was also born during the rebuild, it is believed.

## Cleaning

A refused shard gets no new records, so it has none in a segment that is born after its last change. Its steward reports it clean once no older segment is a victim. For a footerless log that waits for a server, the recoverer does.
Older segments must stay while the other table may return, since a wiped cell may hide a record in any of them. So a pool that was already full of garbage gains little.

With one of ten servers of 128 MiB paused across an upgrade, 40 keys of other shards were overwritten for at most 20 s or 2,000 MB. Every key was right once the server was back.

| From | Written | Refused | Segments cleaned |
|---|---|---|---|
| 0.3.0, before | 388 MB | 440 | 0 |
| 0.3.0, now | 2,000 MB in 5 s | 0 | 446 |
| 0.2.0, now, twice | 2,000 MB in 5 s | 0 | 454 and 448 |

Converting a lone table at once and refusing only its answers would free the older segments too. That is safe only once the other is gone, when `accept-loss` does the same, so it was not built.
