# `load` misread Parquet's lists, durations and counts

Date: 2027-01-09

Found by independent tests of the file tools.

## How it showed

`[7,12]` became `[[7,12]]`, and three months became 3 s. One flipped bit dropped 512 of 1,000 rows, and joined files lost their second half. A file of 841 bytes took 2.2 GiB, and some good files were refused.

## The cause

The library's reader of rows was trusted with shapes, counts and memory, and any type was taken that was not on a list of bad ones.

## The fix

A column is compiled into a closed list of shapes and types, and rows are put together from the library's columns with every level and count checked. Arrow's and Spark's own schemas show durations. The footer is measured before the library recurses into it.

The first version, in 7f6efa61, took a read that gave no entries for a column's end, and so refused good files whose pages were very short. A comparison with pyarrow on 24 random nested files showed that in one.

## The test

`files::parquet` in `crates/cli/tests/operations`.

## The cost

A page of lists with over 2^25 items is refused, and so is a map that has a name twice.
