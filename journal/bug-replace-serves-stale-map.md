# `replace` serves a map that the stamps show to be stale (open)

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators' stamps found it. Coordinator 2 is down while 0 and 1 go on. Then 0 is cut off, 1 returns with an older copy of its folder, and 2 with its own. They wait, and the operator replaces 0.
The tester got old values or DATALOSS in 4 of 4 runs. With an empty folder in place of the older copy, it is refused.

## The cause

`ask_the_others` in `restart.rs` compares the log with the pool only if newcomers or emptied folders are a majority. One newcomer beside an older copy is not checked.

## What is left to try

No fix has been tried, for lack of time. This idea comes from reading the code, and is untested.
Compare with the stamps whenever there is a newcomer and no other coordinator is serving. This can refuse a sound cluster whose last stamped entry was never committed.

## The test

`tools/known-issues/cases/replace_serves_stale_map.py` is expected to fail.

## Since then

A draft has each coordinator check its log against the stamps when there is a newcomer and all are still asking. It was never run.
