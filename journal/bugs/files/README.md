# Bugs: files

These bugs are about loading and dumping files, and about what a ledger's feed says. The [design](../../design/files/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [dump-across-loss](dump-across-loss.md) | 2027-01-07 | A dump that spanned an accepted loss succeeded. |
| [dump-cannot-be-loaded](dump-cannot-be-loaded.md) | 2027-01-09 | One long hash made a whole dump unloadable. |
| [dump-replaces-backup](dump-replaces-backup.md) | 2027-01-07 | A dump after a loss replaced the only backup. |
| [dump-replaces-the-way-back](dump-replaces-the-way-back.md) | 2027-01-09 | The first dump after an upgrade replaced the older release's. |
| [dump-to-closed-output](dump-to-closed-output.md) | 2027-01-07 | A dump to a closed output succeeded. |
| [feed-notes-requests](feed-notes-requests.md) | 2027-01-09 | The feed said what was asked, and not what happened. |
| [feed-numbers-repeat](feed-numbers-repeat.md) | 2027-01-09 | Consumers missed changes after a ledger's folder was replaced. |
| [feed-outgrows-its-limit](feed-outgrows-its-limit.md) | 2027-01-09 | The feed took twice `--retention-size`. |
| [file-changes-during-load](file-changes-during-load.md) | 2027-01-09 | `load` spliced two versions of a file. |
| [interrupted-load](interrupted-load.md) | 2027-01-07 | An interrupted load from a pipe succeeded. |
| [load-misreads](load-misreads.md) | 2027-01-07 | `load` stored the wrong thing from eight kinds of file. |
| [load-misses-added-servers](load-misses-added-servers.md) | 2027-01-08 | A load succeeded although servers that it had used were dead. |
| [load-rate-burst](load-rate-burst.md) | 2027-01-07 | `load --rate` made up for a stall in one burst. |
| [load-stores-twice](load-stores-twice.md) | 2027-01-09 | A paused load stored rows twice. |
| [null-empties-a-budget](null-empties-a-budget.md) | 2027-01-08 | A missing value in a file replaced a live one. |
| [parquet-misread](parquet-misread.md) | 2027-01-09 | `load` misread Parquet's lists, durations and counts. |
| [partial-dumps](partial-dumps.md) | 2027-01-09 | A cut, a missing part and a stale part of a dump went unnoticed. |
| [rows-against-live-keys](rows-against-live-keys.md) | 2027-01-09 | Rows spoilt live keys, lost to the wrong row, or applied in part. |
| [text-and-folders-misread](text-and-folders-misread.md) | 2027-01-09 | `load` misread shifted rows, second headers and parts of folders. |
| [paused-tail-fills-the-disk](paused-tail-fills-the-disk.md) | 2027-01-09 | A paused `tail` filled the disk. |
| [young-backup-hides-changes](young-backup-hides-changes.md) | 2027-01-09 | A young backup of a ledger hid changes from its consumers. |
| [second-header-with-a-digit](second-header-with-a-digit.md) | 2027-01-09 | `load` stored a second header whose name had a digit. |
| [merge-keeps-a-fields-expiry](merge-keeps-a-fields-expiry.md) | 2027-01-09 | `load --merge` kept a field's expiry against -1. |
| [older-dump-wins](older-dump-wins.md) | 2027-01-09 | An older dump with more parts won over a newer one. |
| [long-text-replaces-a-counter](long-text-replaces-a-counter.md) | 2027-01-09 | `load` let a long remark replace a budget. |
| [tail-trusts-the-witness](tail-trusts-the-witness.md) | 2027-01-10 | `tail` misnumbered a gap, and left out a crashed ledger's last block. |
| [rollback-reuses-numbers](rollback-reuses-numbers.md) | 2027-01-10 | A ledger that was rolled back in place gave numbers twice. |
| [cursor-passes-lines-in-the-pipe](cursor-passes-lines-in-the-pipe.md) | 2027-01-10 | A consumer that died lost the lines in its pipe. |
| [load-after-a-loss-that-mended-itself](load-after-a-loss-that-mended-itself.md) | 2027-01-10 | With no loss to accept, the load of an earlier dump brought a ledger's erased keys back. |
| [kept-dumps-of-later-files](kept-dumps-of-later-files.md) | 2027-01-10 | `load` named only the kept dumps of its first file. |
| [lost-folder-loads-no-budgets](lost-folder-loads-no-budgets.md) | 2027-01-10 | Open: with a ledger's folder lost, `load` leaves its keys for a restore. |
| [retired-ledgers-keys-are-left-out](retired-ledgers-keys-are-left-out.md) | 2027-01-10 | Open: `load` leaves out the keys of a retired ledger. |
