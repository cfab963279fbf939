# Noise in one table beat the good one

> Replaced by [checked-cells](../../design/tables/checked-cells.md): no noise passes a check of 64 bits.

Date: 2027-01-07

Found by a tester of the core.

## How it showed

1 MiB of one server's tables was overwritten with random bytes, and the nodes were restarted in turn. Of 60,000 keys, up to three were then absent for good, `DBSIZE` was too high and `dump` failed. Every other server was up.

## The cause

One cell of noise in 256 passes the check, and in a small table one of those in eight fits its bucket. Of two slots that passed, the judge took the later version without asking a record, and the random version was the later one half of the time.
The mend then wrote the noise into the good table.

## The fix

- Two slots that pass and differ are put to their records (`steward/shard/judge.rs`).
- So is a lone slot that passes, if its bucket in that table has worse damage than a flipped bit. That covers a table whose twin is away.
- Nobody takes a slot whose segment's id has never been in use (`Bounds` in `node/src/damage.rs`). That also holds for direct readers, replay and catch-up, who ask no record. With a thousand segments it stops all but one in 4,000 of the cells that got through before.

## What went wrong on the way

The new test still failed. The first fetch mended the cells that plainly failed, while it waited for the records of those that passed. The second fetch then saw a bucket with no flaw, and believed it.
A bucket is now mended only when all of it is decided.

## Tests

`noise_that_passes_its_check_loses_to_the_other_table` in `crates/cli/tests/operations/tables.rs` makes each wrong slot pass, fit and look newer. `hotshard-sim --damage-tables` also writes runs of noise.

## What it costs, and what it does not cover

A read of a record for each slot in doubt, and `TRYAGAIN` inside the node until that has come. A single cell of noise that passes the check, fits its bucket and names a segment that exists is still believed by a reader of that table alone.

That is open, and the case `damage_that_passes_its_check` shows it. A slot has no more bits for a longer check, and no record can bear out a slot that looks unused. Refusing every lone table would stop all reads that one dead server touches.
