# `load` spliced two versions of a file

Date: 2027-01-09

Found by a tester of the operator's tools.

## How it showed

An export overwrote a file while it was loaded. The load succeeded without 42,052 of 600,000 keys.

## The cause

Only the reader of parts compared the length and the time of its file, and it did so before it read.

## The fix

Every reader compares them after it has read, and a file must be the one that was checked.

## The test

`files::a_file_that_is_written_anew_during_its_load_gives_no_row_of_the_new_version`.

## The cost

A file that is only touched or appended to stops its load too.
