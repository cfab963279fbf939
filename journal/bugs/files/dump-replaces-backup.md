# A dump after a loss replaced the only backup

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

The manual advises a dump on a timer. When the timer fired between `accept-loss` and `load`, it said "Dumped 0 keys" and replaced the backup. None of 5,000 budgets came back.

## The cause

A whole dump was taken to supersede any earlier one. That holds only if nothing was lost between the two.

## The fix

A dump's head now has its [era](dump-across-loss.md). If the file that is about to be replaced has another era, or none because an older release wrote it, it gets a second
name, `FILE.kept-N`, first. That also covers a dump of a new, empty cluster. `dump` says so, and `load FILE` names the kept files, since an operator who follows the
restore by rote would otherwise load the empty one and see success.

## What lost

| Option | Outcome |
|---|---|
| Refuse the dump | Not built. The timer would then fail until somebody noticed, and after an upgrade it would fail at once, so backups would stop in silence. |
| Refuse a dump that is much smaller | Not built. A loss of 3% of the keys passes any such threshold. |
| Rename the earlier file | Not built. Two dumps at once could pick the same name, and a rename overwrites. A link cannot. |

## The test

`backups::the_last_dump_from_before_a_loss_is_never_replaced` in `crates/cli/tests/operations`, which fails without the fix.

## The cost

Dumps are at version 3, which older releases refuse. One more file stays on disk for each loss, and one after an upgrade. On a file system without hard links such a dump fails
with that reason, and replaces nothing.
