# A typed `--prefix` was added to those of the settings file

Date: 2027-01-09

Found by an independent test of the settings.

## How it showed

A ledger with `--prefix budget:` also kept the keys that its file named, though a typed flag is to override the file.

## The cause

The file's flags were put before the typed ones. That overrides a single value, but extends a list.

## The fix

A setting is left out whenever its flag was typed.

## The test

`a_typed_list_replaces_that_of_the_file` in `crates/cli/src/settings.rs`.

## The cost

Whoever gave some prefixes in each place must now give all in one.
