# `load` stored the wrong thing from eight kinds of file

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

Each of eight small files loaded with exit 0. One stored 25 for 250000, one made two keys one, and one left a key without its expiry.

## The cause

There were five causes.

| Cause | Files |
|---|---|
| A cut last row was refused only if every earlier row had all its fields. | A file cut in a value |
| UTF-16 was decoded with replacement characters. | A cut file, and halves of a character |
| Each separator was tried on eleven lines before the next was tried on the first. | Commas in a tab-separated value |
| The header was split by other rules than the rows, and a repeated header by yet others. | A quoted expiry column, and joined files with and without spaces |
| Nothing looked at the line above a repeated header, or at a repeated name in `fields`. | A second file's title, and a field given twice |

## The fix

- A last row that lacks fields and its line break is always refused. One that lacks only the line break gets a note, since many programs write files so.
- The decoder replaces nothing. It puts a byte that no UTF-8 has in the place of what it cannot read, so the row's own check fails and names the line.
- The header is the earliest line that is one in any reading, and it is split exactly as the rows will be.
- A line above a header that could be either a title or a row refuses the file. That also catches a sorted file, whose first rows were dropped as a title with only a note.
- The tester's leads are refused too: a date's digits as `expires_at_ms`, which deleted the key, columns such as `key_ttl` and `valid_until`, and a quote in a tab-separated file
  that swallows rows. So are UTF-32, and UTF-16 without a mark.

The first version ignored quotes in every column's name. A tester of the fix found that a file in single quotes, which 0.2.0 refused, then loaded with the quotes in every key and value.
Such a header is refused again, with that reason.

## What lost

Refusing every repeated header in a file with a title was the first plan. It would have refused a titled file joined to an untitled one, which reads rightly. Refusing U+FFFD
in UTF-16 files would have needed no new decoder, but a file may really have that character.

## The test

`a_file_that_could_be_misread_is_refused` and `the_first_header_decides_how_a_file_is_read` in `crates/cli/src/files/tests.rs`. Both fail without the fix.

## The cost

Some files that loaded rightly are now refused, with the line and a way out: joined files whose first part ends in an empty value, a title such as `Year,2027`, and an
expiry before 2001. A second file's title of one word and a value, after a first file without a title, still cannot be told from a row.
