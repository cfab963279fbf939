# `load` let a long remark replace a budget

Date: 2027-01-09

A review of [the fix for short words](rows-against-live-keys.md) found it.

## How it showed

`TBD` was left out, but `to be agreed with the advertiser before the sale` replaced a live counter, with no note.

## The cause

Only values of up to 38 bytes were compared with their keys, to spare long ones the read.

## The fix

The limit is gone, so every value that is no counter is compared.

A row that drops a live hash's field still gets only a note, unless other rows of the file have that field. Replacing a key's value is what `load` is documented to do, and nothing in such a file suggests a mistake.

## The test

Two more rows in `files::no_row_takes_a_counter_a_field_or_its_expiry_in_silence`, which failed before the fix.

## The cost

Loading long text first reads each key, unless `--overwrite` is given. That was not measured. Dumps are not affected.
