# `load` named only the kept dumps of its first file

Date: 2027-01-10

An independent test of the operator's tools found it.

## How it showed

Two dumps of different prefixes were made again after a loss, so both earlier ones were kept. `load a.dump b.dump` named only `a.dump.kept-1`. An operator who loaded what it named had 100 of 200 keys back, in three of three runs.

## The cause

It looked only beside the first file.

## The fix

It looks beside each. The tester's script then had all 200 keys, in three of three runs.

## The test

`a_load_names_the_kept_dumps_of_all_its_files` in `crates/cli/tests/operations/files.rs` failed before the fix.
