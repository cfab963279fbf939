# An upgrade with a memory server down refuses keys (open)

Date: 2027-01-07

Found as the cost of the fix for [zeros in an old table](zeros-in-an-upgrade.md), by its author and by the simulator.

## How it showed

One of three memory servers died before an upgrade from 0.1.0 or 0.2.0 had rewritten the tables. Most keys answered `TRYAGAIN` until an operator removed the server, although nothing was damaged.

## The cause

That fix took in no bucket with old slots while the other table was stale. Zeros can only hide a key, so it refused far more than it had to.

## The fix that was undone

It [served old values](lone-old-table-serves-old-value.md), so the [last section](#why-it-stays-open) holds today. The sections up to there describe the attempt.

A lookup or a write now takes in its two buckets from the one table, with their old slots noted as *unconfirmed* (`steward/shard/fetch.rs`, `index.rs`).

- A search of such a bucket gives the slots that match, and one [awaited](unreadable-slot-stops-puts.md) slot that stands for all the others. So a key whose record passes its checksum is served, and every path that would call a key absent already refuses.
- Puts, spends and deletes of those keys go on, since they change the key's own slot.
- Nothing is mended from such a bucket, and no page that has one is loaded. Scans, counts, the cleaner and rebuilds therefore never see a table with keys missing.
- Once the other table is back or given up, the buckets are dropped and read again. In one that writes keep in memory, the upgrade's walk judges each unconfirmed slot from all tables.

## What was weighed and dropped

- *An awaited slot for each empty cell.* Half of a table is empty, a shard may await 4,096 slots, and each reply to a lookup would carry over a dozen.
- *Believing an empty slot that has a version.* Zeros over the lower half of a used slot give just that, if its segment's id is below 4.

## What stays refused, and why

Until the server is back, has restarted or is removed, which `status` asks for:

- **Reads of absent keys, and scans.** A key that was deleted and cleaned away leaves the same bytes within reach as one whose slot was wiped.
- **New keys, even by a plain put.** The key may have a wiped slot, whose ids would be forgotten, so a repeated spend would be charged again. And the empty cell that it took may be another key's wiped slot.
- **A new chunk of ids,** for the same reasons. A key whose record is full of ids takes no more until some are due.

No cleaning round ends meanwhile, so writes use up the free space.
The simulator has no excuse for these refusals. Seed 308 with `--damage-tables` still fails, now on a put of a key that had been deleted. The case `server_dies_in_an_upgrade` now shows the refusal of new keys.

A flipped bit that makes an unconfirmed slot point at an older record of the same key is not noticed. The earlier releases did not notice it either.

## The test

`one_old_table_serves_the_keys_that_it_has_and_loses_none_that_it_lacks` in `crates/cli/tests/operations/upgrade.rs`. It wipes 100 of 500 slots and pauses the other server.
Exactly 400 keys are served and can be written, no other put is taken, and all 500 are right once the server is back. It fails without the fix.
At first it wiped the slots before the upgrade, and in half of the runs all 500 keys were served, most likely because a log was replayed. It now wipes them after the recovery.

## What it costs

Meanwhile those keys are not cached, and a lookup's reply has one more slot. No format changed.

## Why it stays open

Date: 2027-01-08

With one old table in reach, each kind of request rests on something that damage can forge, and only the other table can tell.

| Request | It rests on | What looks the same |
|---|---|---|
| Reading or changing a key that exists | Its slot being its last | An earlier content of the slot, whose record and trailer are sound |
| Reading an absent key, or a scan | No slot having the key | A wiped slot |
| Putting a new key | The same, and an empty place | A wiped slot, of this key or of another |
| Cleaning | No slot pointing into a victim | A wiped or misled slot, whose record would be freed before the other table could bring it back |

So a steward that serves the undamaged cluster also answers wrongly in a damaged one, and it waits instead. Buckets that were upgraded or loaded before the server went down are served as usual.

Keys whose own slots have been written since the upgrade could be served beside old slots. That was dropped: it needs all of the undone code, and helps hardly any key if the server was down from the start.

The outage ends when the server is back, restarts or is removed, which `status` asks for. The case `server_dies_in_an_upgrade` is expected to fail.
