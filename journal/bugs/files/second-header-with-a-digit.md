# `load` stored a second header whose name had a digit

Date: 2027-01-09

An independent test of the operator's tools found it.
A line `key,clicks_7d` in mid-file was stored as a row, and the row below it set a budget to 3. `spent (usd)` and `dépensé` did the same.

A line that repeated the key column's name counted as a header only if its other fields were ASCII letters alone. Now one letter of any script, in any of them, is enough.
So a real key with that name and such a value needs `--as-written`. A line such as `key,2026` cannot be told from a row, and is still stored.

The test is `tools/known-issues/cases/second_header_with_a_digit.py`, which failed before the fix.
