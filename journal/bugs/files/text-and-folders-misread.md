# `load` misread shifted rows, second headers and parts of folders

Date: 2027-01-09

Found by an independent test of the file tools.

## How it showed

The row `budget:1,1,200,` made a budget 1. A second header `key,delete` was stored as a key. `load out/*` ignored `delete=true`, and one partition of a Delta table brought deleted rows back.

## The cause

Any number of empty fields was allowed. A header was known only by the first one's value column. Only what lay below a given path was judged.

## The fix

A row may have no more fields than the header. A header is known by its key column and any other name. The folders above a path count too. Backslashes that may be escapes get a note, since the file cannot show whether they are.

## The test

`files::a_field_too_many_and_a_second_header_are_refused_and_escapes_are_noted` and `files::a_part_of_a_folder_is_judged_as_the_whole_would_be`.

## The cost

Rows that end in a separator are refused unless the header does too.
