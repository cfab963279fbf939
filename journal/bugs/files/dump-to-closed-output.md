# A dump to a closed output succeeded

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

`hotshard dump - >&-` and `hotshard dump - 1<file` said "Dumped 2000 keys" and exited with 0, with nothing written.

## The cause

Two conveniences of Rust. Its `Stdout` takes `EBADF` for success, and its runtime opens `/dev/null` in place of a closed standard descriptor before `main` runs.

## The fix

`dump -` and `load -` use a duplicate of the descriptor as a plain file, which reports every error. A function in `.init_array` notes which descriptors were closed before the
runtime hides it. A dump into a redirected file is now synced too.

## What lost

Refusing `/dev/null` would have been simpler, but a dump into it is a fair way to check that every record can be read. The runtime's own `/dev/null` is opened for reading and
writing where a shell's is write-only, but Python's is opened both ways too, so that tells nothing.

## The test

`backups::a_dump_to_an_output_that_takes_nothing_fails` in `crates/cli/tests/operations`, which fails without the fix.

## The cost

One sync, and one small `unsafe` block.
