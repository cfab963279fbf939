# Slots that turned to zeros made their keys absent

Date: 2027-01-07

Found by the engineer who gave slots a check, and confirmed by a tester of damage in the pool.

## How it showed

A slot that was all zeros in one replica read as empty, and its key as absent. One page of zeros made 151 keys absent and let 309 repeated spends be charged again, while `status` was healthy.

## The cause

Zeros were the unused slot, so that a new cluster's tables needed no writing. No check can tell such a slot from one that was wiped.

## The fix

**Zeros are no slot any more** (`format/src/cell.rs`). An empty slot has a fixed pattern of 52 bits where a used one has its size and location, and a used slot never has version zero.
So zeros over a whole slot, or over either half, always fail. Every reader of tables already goes through that check: direct lookups, and the steward's one way of fetching buckets, which
serves loads, scans, counts, rebuilds, repair, cleaning and expiry. They take the other table's slot, wait for that table, or report a lost slot, as for flipped bits.

**Somebody has to write the unused slots.** A rebuilt table always was written whole. A new cluster's shards are now marked as *unwritten*, and the walk that gives old tables their checks writes them, by
swaps that expect zeros. An upgrade's walk does the same. While a shard has either mark, a zero slot is read from both tables, and loses to any slot that is sound or that its record bears out.
The walk now swaps a run of slots at a time (`steward/shard/reconcile.rs`), or an empty table would have taken 16 times as many verbs.

**Replay and catch-up began each swap by expecting zeros.** On a wiped slot that succeeded, and could put an old slot where a newer one had been. They now expect the unused slot, and leave zeros alone in a written table.

## What was considered and dropped

- *Asking the other table about every zero.* Nearly every bucket has an unused slot, so all reads would double, and with one server left nothing could be known.
- *A constant in the check, so that zeros fail it.* That covers whole slots. But zeros over a slot's lower half would pass once in 256 times, or be "corrected" to an empty slot, which no record can refute.
- *Writing the tables before the cluster serves.* An index for a billion keys would delay the start by minutes.
- *Letting an insert's write-back find the zeros and try again.* Each later swap of a hot key would then fail in turn. While the mark is set, a first insert sends a swap from zeros to the unused slot ahead of its own.

## What went wrong on the way

The walk put each page that it had read into the index. That loaded new shards at its own pace, and two simulator scripts that rely on a slow load no longer reached their paths. It now installs nothing.

## Tests

- `zeros_in_either_table_change_no_answer_and_are_mended` in `crates/cli/tests/operations/tables.rs` zeroes a page, whole slots, halves of slots and then a whole table, on either server, owned and pooled.
- `zeros_or_noise_in_one_table_give_no_error_through_moves_and_replays` in the simulator. `--damage-tables` now zeroes runs of slots too.

## What it costs, and what it does not cover

- A new cluster writes its whole index once, at about 25 MB of a table a second and steward, so the servers' memory for the tables is resident from the start. Until a bucket is written, lookups in pooled shards go through the steward.
- A direct read checks all 32 slots, though an unused one takes only a comparison.
- Until a shard's walk has ended, zeros in the only table within reach [can still pass for unused slots](zeros-before-the-walk-ends.md).
- Zeros that begin or end inside one half of a slot are noise to the check, which misses one such pattern in 256.
