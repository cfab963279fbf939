# The feed took twice `--retention-size`

Date: 2027-01-09

Found by an independent test of deployments.

## How it showed

With blocks of just over 8 KB, `feed.db` had twice its limit. A `tail` that was paused while it read a block made the log grow until the disk was full.

## The cause

The limit counted the blocks' bytes, and not the pages that they take. SQLite cannot use its log again while a reader has a transaction open.

## The fix

The limit counts pages. That alone, in 7f6efa61, left the file at 2.14 times the limit, since every block stayed for 70 s after a gap, for a restore's sake.
Now only a block with ids holds the others back. If a gap's block goes early, a restore takes every key to lack ids until those are forgotten.

The paused reader is still open, and nothing has been tried. The ledger could close its connections and replace the file `feed.db-shm`, which holds the reader's lock, if readers then noticed that and read again.

## The test

`the_retention_bounds_the_file_and_its_gap_comes_after_all_that_it_took` and the test after it, in `crates/ledger`. `a_paused_reader_does_not_fill_the_disk` is expected to fail.

## The cost

The same limit keeps as little as half as many changes.
