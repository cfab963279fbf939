# `tail` glued a spend to a line that a full disk had cut short

Date: 2027-01-10

An independent test of the clients and the feed found it.

## How it showed

`tail --cursor` appended to a file whose disk filled in the middle of a line. The next run repeated that line straight after the fragment. One of 45 spends was then on no valid line, and the cursor was past it, in two of two runs.

## The cause

`tail` assumed that its output began at the start of a line. A kill or a power cut during a write can leave the same fragment.

## The fix

Before its first line, `tail` ends the last line of a regular file, if it reads that this is unfinished. The fragment stays, since the file is the user's and a consumer may have read it already.
Cutting the file back after a failed write would not have covered a kill.

## The test

`a_line_that_was_cut_short_comes_again_on_a_line_of_its_own` in `crates/cli/tests/operations/appending.rs`.

The tester's script now finds all 45 spends on valid lines. It still reports the fragment, on a line of its own, and a reader must skip that.

## What is left

At first a file that `tail` may write but not read got a line feed at each start (99c21c7e). A second independent test showed that a strict reader rejects those empty lines, with no fault at all.
Such a file is now left alone, so the bug is open for it. The case `tail_glues_lines_in_an_unreadable_file` shows that.

## A file that cannot be read is refused (2027-01-10)

`tail` now fails before its first line if its output is a file with content that it cannot read. The case is listed as fixed.
A line of its own at each start would have been glued to the fragment just the same. The cursor could hold the file's length, but that tells nothing after the very kill that tears a line.
The cost is that a user who appended to such a file must make it readable.
