# Design: files

These decisions are about loading and dumping files. The [bugs](../../bugs/files/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [bulk-load](bulk-load.md) | 2027-01-05 | How a load is fast although it checks the whole file first. Partly replaced by [parallel-parsing](parallel-parsing.md). |
| [doubtful-rows](doubtful-rows.md) | 2027-01-06 | What a load refuses, what it notes, and how it counts. Partly replaced by [null-empties-a-budget](../../bugs/files/null-empties-a-budget.md). |
| [warehouse-exports](warehouse-exports.md) | 2027-01-08 | Folders, Parquet, merges and deletes, and dumps that other programs can read. |
| [parallel-parsing](parallel-parsing.md) | 2027-01-08 | Why more streams did not speed a load up, and how a file is parsed on several threads. |
| [loads-from-several-hosts](loads-from-several-hosts.md) | 2027-01-10 | How several hosts load one dump, and how receipts show that all of it arrived. |
| [sync](sync.md) | 2027-01-10 | How a live Valkey is copied and followed, and why that can never undo a write of a client. |
