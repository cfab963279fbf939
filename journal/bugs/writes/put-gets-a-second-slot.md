# A mend of a damaged record undid an acknowledged put

Date: 2027-01-09

An independent test of reads and damage found it.

## How it showed

A budget's record had a flipped bit in each replica. `SET` was acknowledged and read back as 5. Repair then corrected one replica, every node gave the old 987654321, and that could be spent.
A mend by a reader that had been paused did the same, from damage to one replica.

## The cause

The slot of a record with ids has no proof of its key. With the record unreadable, the put could not tell whether the slot was its own, and took a second one. Lookups find the first.
A delete removed only the second, so the key then answered `DATALOSS` again.

## The fix

A key with no readable record takes no write while a slot with its tag has neither a proof nor a readable record (`steward/write/step/combine.rs`). It answers `DATALOSS`.
A chunk of ids had the same flaw, and is now not written beside such a slot. That half has no test of its own.

Taking the slot over was dropped. It may be another key's with the same tag, which would then be absent where it is lost.

## The test

`a_mend_undoes_no_put_over_a_damaged_budget` in `crates/cli/tests/operations/damage.rs`.

## What it costs, and what it does not cover

A lost key that had ids, or was last written by 0.3.0 or earlier, cannot be set until `accept-loss`. A key that already has two slots keeps them, so accept any loss before an upgrade.
