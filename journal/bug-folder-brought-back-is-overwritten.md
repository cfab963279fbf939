# A folder that is brought back after a refused takeover is overwritten (open)

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators' stamps found it. A majority is replaced, with `--vouch` for a survivor that lags, while the pool is out of reach. The takeover is then refused, and the operator brings back an old folder, as advised.
The stale map wins. The tester lost data in 3 of 4 runs. With the pool in reach from the start, the steps hold.

## The cause

It came with [the check of takeovers](bug-takeover-with-a-stale-log.md). While the takeover is pending, Raft runs and forks the log in a higher term. `takeover::begin` on the returning folder compares the stamps with the fork's end, which passes by its term.

## What is left to try

No fix has been tried, for lack of time. This idea comes from reading the code, and is untested.
Count an account with a pending takeover only for what it inherited, and keep it from replicating to the returning folder.

## The test

`tools/known-issues/cases/folder_brought_back_is_overwritten.py` is expected to fail.

## Since then

A draft keeps the returning folder out of Raft while the others hold a fork that is not confirmed. It was not tested enough to use.
