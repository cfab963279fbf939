# A repeat was charged again after its id was lost

Date: 2027-01-07

## How it showed

A tester of clocks and ids spent with ids, took a dump, restarted every memory server and restored the dump as the manual says. All 20 repeats were charged again.
The same happened with no restore, when a plain `SET` replaced a lost record.

## The cause

A key's ids are in its record, and nothing remembered that a lost record may have had any. A lost chunk, once given up, looked like one that had expired.
[Where the ids of writes live](../../design/writes/ids.md) had chosen this over refusing.

## The fix

An id is opaque, so nothing tells a lost one from a new one, and the only safe answer is to refuse. The fix keeps that as narrow as it can:

- **In time.** The map has the uptime of the last loss, and of the last accepted one. The refusals end when the lost ids would have been forgotten, counted from the loss.
  An operator who accepts it two minutes later sees none. Damage has no known time, so it counts from the acceptance.
- **In keys.** Only a key with no record is in doubt. If it is written meanwhile, its record says "ids lost until", so that goes along with moves, deletes and recoveries.
  Keys that survived take ids as ever, unless a chunk that they name is missing and may not have expired.
  The first version took every missing chunk for lost, and a tester of the fixes found busy keys that had lost nothing refusing ids after a move. A chunk now begins with the last id
  of the one before, so it shows when that one was due (`ids/gaps.rs`). That costs one id for each chunk.
- **In commands.** Reads and writes without an id go on.

The answer is `DATALOSS`. With `TRYAGAIN` a client would go on repeating until the time was over, and then be charged.

## What was ruled out

- Distrusting every record that has no ids needs no mark, but refuses the idle budgets that survived.
- Ids in the dump would be better still, since an id that is younger than the dump was lost together with its charge. That needs a new dump format, and does nothing for a `SET`.

## What it cost

For up to 72 s after a loss, restored budgets and new counters refuse ids. Records that are made in that time are 24 bytes longer.

## Tests

`a_repeat_of_a_spend_whose_id_was_lost_is_not_charged_again` runs real processes. The simulator now repeats ids after a double loss and after damage to both replicas, which it had excused,
and `sabotage::refuse_lost_ids` fails without the rule. The three `budgets_are_restored_*` tests spent with ids straight after the restore. They now remember ids for 1 s and wait that out,
and then check the same amounts.
