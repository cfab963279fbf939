# Rows spoilt live keys, lost to the wrong row, or applied in part

Date: 2027-01-09

Found by an independent test of the file tools.

## How it showed

`12.50`, `TBD` and a hash replaced a counter, and a null took a field's expiry. With `--skip-missing` a key kept its first row, and with `--if-absent` it got its second. A merged row that was too long left some of its fields.

## The cause

A word was doubted only among counters, and fields' expiries never. The load spared what it had just stored itself, and left "first wins" to the key's existence. A list goes on after a step fails.

## The fix

Every hash and every short value that is no counter is compared with its key, unless the load has created that. With `--if-absent` it remembers the keys whose first rows leave nothing. A merge is a list that fails as a whole.

## The test

`files::no_row_takes_a_counter_a_field_or_its_expiry_in_silence`, `files::of_a_keys_rows_the_one_wins_that_the_summary_names` and `files::a_merged_row_that_fails_changes_nothing`.

## The cost

Such rows take a read before the write, which was not measured. A fraction or a word over a live counter needs `--overwrite`.
