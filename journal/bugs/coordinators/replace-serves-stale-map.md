# `replace` served a map that the stamps showed to be stale (partly open)

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators' stamps found it. Coordinator 2 is down while 0 and 1 go on. Then 0 is cut off, 1 returns with an older copy of its folder, and 2 with its own. They wait, and the operator replaces 0.
The tester got old values or DATALOSS in 4 of 4 runs. With an empty folder in place of the older copy, it was refused.

## The cause

The log was compared with the pool only if newcomers or emptied folders were a majority. But an older copy has forgotten as much as an empty folder, and cannot be seen.

## What was tried

A draft compared them if there was a newcomer and all were still asking. That misses a folder which is emptied or rolled back in place of the newcomer, and a stale coordinator that has run all along.

Comparing at every start had been [dropped before](takeover-with-a-stale-log.md), because an entry can be stamped and never committed. Having the leader sync each entry before it sends it would rule that out for one lost folder.
It was not built: each commit would take two syncs in a row, and a leader whose disk hangs could not hand over.

## The fix

Every coordinator compares, unless a majority has run on (`reach_the_stamps` in `coordinator/src/restart.rs`). If a majority's folders are vouched for, an entry that none of them has was never committed, and they go on.
A newcomer that reaches under half of the servers at such a start begins a pending takeover, so the comparison comes before any node is served.

## The tests

`stamps::the_only_folder_that_has_an_entry_is_not_done_without` replaces that coordinator with the pool in reach and out of it, empties its folder, and rolls it back. Each time all refuse, and go on once the folder is back.
`stamps::a_majority_that_is_vouched_for_goes_on_below_the_stamps` has the way out.

## What it cost, and what is left

- When most coordinators start together they read the pool first, which takes up to 1 s if a server is silent.
- If all die while an entry is on one follower's disk alone, and that folder is lost, the other two need `--vouch`.
- Two folders that are stale in their old places still pass if no server that has the stamp answers at that start.

The case `lost_folder_had_an_open_entry` shows the second of these. It has no safe fix, since the folders and stamps are the same as after the loss of a committed entry.
