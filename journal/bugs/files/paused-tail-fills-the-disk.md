# A paused `tail` filled the disk

Date: 2027-01-09

Found by an independent test of the ledger.

## How it showed

A `tail` was paused while it read a block. The log of `feed.db` grew until the disk was full, and the ledger stopped.

## The cause

SQLite cannot reuse its log while any reader holds a lock on it.

## The fix

`tail` takes no lock, and builds its own index of the log. The checksums show when the ledger has overwritten what it reads, and it then reads again. It prints only the blocks that `synced` counts. `restore` still takes locks.

## The test

`a_paused_reader_does_not_fill_the_disk`, which was an expected failure, and `a_consumer_gets_every_line_while_the_log_is_reused_under_it`, both in `crates/ledger/src/tests.rs`.

## The cost

`tail` reads the whole log, of up to about 16 MiB, whenever it finds that the ledger has stored more. That was not measured.
