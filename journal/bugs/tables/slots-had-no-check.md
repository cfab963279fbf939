# A flipped bit in one table made a key absent

Date: 2027-01-07

## How it showed

A tester of damage in the pool flipped one bit of a slot's tag in the primary table, and stopped the steward in the ordinary way. The key then read absent, and `status` was healthy.
Other bits gave an old value. A put on a damaged slot, in either table, aborted its steward at an assertion in the write-back.

## The cause

A slot had no check, and all its 128 bits had a meaning. Loading, direct reads, replay and catch-up believed whatever one table said. A rebuild copied the damage to both.

## The fix

**A check in the slot.** The version gave up 8 of its 43 bits, and now wraps around. Those bits make the slot a word of an extended Hamming code (`format/src/cell.rs`). Zeros are a word of it,
so the first tables of a cluster still need no writing. A slot must also fit the bucket that it lies in, which catches most of the noise that passes the check by chance.

**One judge.** A direct reader that sees a bad slot asks the steward. The steward takes the other table's slot if that is good. Otherwise it corrects the slot, and believes the result only when the record
agrees in key, size and flags. With nothing left and no table to wait for, the slot becomes a *lost* slot, which answers `DATALOSS`, is marked in the map and ends with `accept-loss`.
Mends are swaps that expect the damaged bytes.

**Swaps that meet damage.** Write-back sends its swap again with what it found. Replay and catch-up compare the corrected version, and leave alone what they cannot read, because it may be newer.

**Old tables.** The upgrade marks every shard as unchecked. Such a shard is read only by its steward, from both tables. The steward adds the checks in place, by swaps, and counts a page as done
when a second read finds nothing to change.

## What was considered and dropped

- *Only a second opinion, with no new format.* Two tables that differ do not say which is right, a write-back on its way looks like damage, and it does nothing while a table is stale or lost.
  It survives as the rule for unchecked tables.
- *A check that only detects.* A replay or a catch-up must know whether a damaged slot is older or newer than its change, and may have no other table to ask. Correction answers that on the spot.
- *More check bits.* With 16, the version would wrap in hours on a hot counter, which a stale table can outlast. With 8 it takes 2^34 changes of one slot, whose kept log alone would be 430 GB.
- *Migrating by rebuilds.* That needs free room, and a repair's draft keeps one of the old tables.
- *Adding the checks while loading.* At the pace of loading that would be tens of millions of swaps a second.

## What went wrong on the way

- The first lost slot was an empty slot with two bits set. In 2 of the first 700 seeds, a slot with several flipped bits was "corrected" into one. A lost slot now has a location of all ones.
- Without the assertion in the write-back, the simulator no longer caught a replay that moves slots backwards (`sabotage::forward_only`). A swap that finds an older slot now counts as damage, and the simulator fails
  any run that counts damage where it made none.
- In 1 of 5,000 seeds, an old value came back. Several flipped bits in a version were "corrected" to a far later one, so replays and write-backs passed over that slot in the second table. Nobody read it for a second.
  Then the first table went away, and the old record bore the old slot out. No code of this size can tell that from one flipped bit. So whoever sees damage now has the shard marked as doubtful, and its steward goes over both tables at once.
- A tester of this fix flipped a version bit in the second table under the old release, and then wrote the key. That release took the slot for newer and passed over it. After the upgrade both slots were borne out, the later version won,
  and a spent budget was back. But a record vouches for everything except the version, and writers pass over only what looks newer. So of two old slots that differ, the one that looks newer now loses, and if either could be the damaged one the slot is lost.
  A replay no longer passes over an old slot at all, since nothing of an older format can be newer than its tail.
- In 1 of 2,000 later seeds, the only current table's slot was corrected to a version past 2^34. That seemed earlier than the stale table's, which took no more changes, and its old value came back.
  A correction to so far a version now waits for the other table.
- Between the reads of the two tables, a bucket can be written back and leave memory, and the first read is then old. The fetch remembers which buckets were in memory, and fails if one has left.

## Tests

- `tables.rs` in `crates/cli/tests/operations` flips each of the 128 bits, in used and unused slots, in either table, owned and pooled. It also covers the only table within reach, and a slot that is ruined in both.
- `tables.rs` in `tools/sim/tests/simulate` covers moves, replays, stale tables and the upgrade. `hotshard-sim --damage-tables` adds flips to any seed.
- `upgrade.rs` flips bits in a running pool of each release. It fails if the steward believes an unchecked primary table without comparing it.
- Unit tests in `cell.rs` try every pattern of one and three bits and every change of a byte.

## What it costs, and what it does not cover

- Pool format 3. A direct read checks 32 slots, and a load checks each slot, at 16 table lookups for a slot that is not zero.
- After an upgrade, lookups of pooled shards go through their stewards until the tables have their checks, at 400,000 slots a second and steward.
- A slot that is overwritten with zeros passes the check, and so does one in 256 of the patterns of four or more flipped bits, if it still fits its bucket.
- Three or more flipped bits, all in the version and check, can be corrected to a wrong version. If the shard has no other current table before that is mended, an old value can come back.
- An old slot has no protection while its shard has one current table. If a flipped bit in an old slot leads to an older record of the same key and size, nothing tells the two tables apart, and the slot counts as lost.
- Two flipped bits in one slot, while the other table is away, give `TRYAGAIN` for that bucket until it is back or given up. The slot may point into any segment, so no cleaning round ends meanwhile, and a busy pool runs out of room for puts.
  A tester showed that. `status` now names the server, and `accept-loss` can give it up.
