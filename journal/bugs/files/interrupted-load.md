# An interrupted load from a pipe succeeded

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

Ctrl-C on `producer | hotshard load -` gave "Loaded 1000 keys" and exit 0, with half of the rows stored.

## The cause

The signal was looked at only when another row came. It also ended the producer, and that passed for the end of the file.

## The fix

The load looks once more after its streams have ended, and then fails with the number of rows that it stored.

## The test

`backups::a_load_whose_input_ends_with_an_interrupt_fails` in `crates/cli/tests/operations`, which fails without the fix.

## The cost

A signal that comes just as a whole file has been stored makes the load fail, and running it again is harmless. A producer that dies by itself between two rows still
cannot be told from one that has finished. That takes the shell's `pipefail`.
