# A last index can still be lost by a third failure

Date: 2027-01-09

The author of [bequests](../../design/tables/bequests.md#what-is-left) listed these cases, and an independent check of the promises counted them as a bug. Each follows the loss of two servers.

| Case | Now | Test |
|---|---|---|
| A `Store` is dropped. | Its node [stays until it has handed them over](dropped-store-loses-last-indexes.md), or the process ends. | `a_store_that_is_dropped_hands_its_last_indexes_over` |
| An evicted steward's heir dies. | The [stranded index](dataloss-for-keys-that-come-back.md) holds for the next heir. | See there |
| The steward has only a part of the index. | It keeps that part while the shard has no table. The part is still not handed on. | `a_part_of_an_index_is_kept_while_no_table_has_it` |
| An heir that was allowed to write dies, with the tables. | Open | `an_index_outlives_its_tables_and_an_heir_that_was_loading_them`, which is expected to fail |
| The giver dies before it has supplied. | Open | |

## Why the rest is open

An heir that wrote has outdated some of the giver's buckets, and only it and the tables knew which. To use that index would serve old values.
Holding an heir's writes back until it has loaded would cure it, but a large index takes longer to load than a move may stall.

When the giver dies, the only copy goes with its memory. Rebuilding an index from the logs would bring deleted keys back, since a delete that was cleaned away leaves no trace.

A drop cannot wait for ever, since it also runs when a program unwinds. A program that must not lose the index calls `leave` until that succeeds, before it exits.
No code was written for handing on a part of an index.
