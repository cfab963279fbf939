# Loading what warehouses write, and dumping for other programs

2027-01-08

## The problem

`load` took one plain file. A nightly job writes a folder of compressed parts or Parquet, with binary values and deletes, and refreshes only some of a
user's fields. Loading those replaced the whole hash, and so wiped an opt-out. No other program could read a dump.

## Decisions

- **One judge for all formats.** Each reader gives cells (null, text, base64 or binary) to `members.rs`. Base64 is judged before it is decoded, since `NULL`
  is valid base64. Binary cells are not trimmed, since the rule for text takes a vector of zeros for a missing value.
- **Parquet's row reader, without Arrow or Brotli.** Arrow's reader was not built: it adds six crates, and the row reader costs only a third more CPU than CSV.
  Types with no one spelling are refused. Of 400 copies of a file with a random byte overwritten, 266 were refused, 134 were read and none crashed the program.
  That file had no page checksums, so nothing can tell whether the 134 were right.
- **A merge is one write** on the steward, with no new message. A row's stated expiry applies, since ignoring it would be silent. Such a row looks at its key first,
  because a list goes on after a step fails, and would change the expiry of a string.
- **A row with both `delete` and a value is refused.** Change feeds write such rows, but so does a table whose `delete` means something else.
- **Each line of a dump names its era.** A store can hold `""` or `NULL`, which a load refuses, and the era keeps the last dump from before a loss.
  A header line would trip other readers and be lost by `grep` or `split`. The mark costs 26 bytes a line. It is not believed if a value has become a number,
  as happens in a data frame.
- **A part is every Nth shard,** so it reads only its share. Parts by a hash of the key would each read everything.
- **Folders of Delta, Iceberg and Hudi are refused,** since their files alone would bring deleted rows back.

## What it costs

Seconds of the tool's own CPU time, check included, in a test build on three cores that other work shared. Wall times ranged from 8 to 32 s for the same work, so they say nothing.
DuckDB wrote 2 million rows of about 125 bytes. With 1,000 rows, each case took 0.2 to 0.4 s, of which 0.03 to 0.07 s was CPU time.

| Load | Before | Now |
|---|---|---|
| CSV | 5.3, 5.6, 5.7 | 6.2, 6.1, 5.7 |
| JSON Lines | 6.1, 6.1, 6.0 | 7.6, 6.5, 7.8 |
| CSV in gzip, and in zstd | | 7.1, and 7.1 |
| Parquet, and a folder with eight partitions | | 7.9, and 8.5 |
| Parquet with three fields, and the same merged into live keys | | 10.0, and 13.7 |

A dump took 1.1 in binary and 1.6 as JSON Lines, or 3.6 with zstd and 7.3 with gzip. One thread compresses, so use parts to go faster.

The shared judge made the old formats dearer, by up to 29%. A profile shows no one cause, and we kept it for the sake of one rule.

## A wrong guess

We took a Parquet column's type for the whole truth. pyarrow writes a duration as a bare integer, so a `ttl_seconds` of one minute loaded as 60,000,000 s.
One from pandas is now refused, by the record that pandas adds. Others get a note if they are round in a smaller unit.
