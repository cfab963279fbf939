# Bugs: files

These bugs are about loading and dumping files. The [design](../../design/files/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [dump-across-loss](dump-across-loss.md) | 2027-01-07 | A dump that spanned an accepted loss succeeded. |
| [dump-replaces-backup](dump-replaces-backup.md) | 2027-01-07 | A dump after a loss replaced the only backup. |
| [dump-to-closed-output](dump-to-closed-output.md) | 2027-01-07 | A dump to a closed output succeeded. |
| [interrupted-load](interrupted-load.md) | 2027-01-07 | An interrupted load from a pipe succeeded. |
| [load-misreads](load-misreads.md) | 2027-01-07 | `load` stored the wrong thing from eight kinds of file. |
| [load-misses-added-servers](load-misses-added-servers.md) | 2027-01-08 | A load succeeded although servers that it had used were dead. |
| [load-rate-burst](load-rate-burst.md) | 2027-01-07 | `load --rate` made up for a stall in one burst. |
| [null-empties-a-budget](null-empties-a-budget.md) | 2027-01-08 | A missing value in a file replaced a live one. |
