# A server that was dead before a power cut stopped the restore

Date: 2027-01-07

## Who found it, and how it showed

A tester of replaced coordinators found it. One of four servers died and was repaired around. Then everything lost power, and the other three came back.
`accept-loss` timed out with or without `--give-up-down-servers`, and a plain `remove` was refused. Only `remove --lose-data` helped.

## The cause

[Coordinators that start blind](blind-start.md) begin a pending takeover. After a power cut no stamp has an entry, so it ends only when every server answers.
That count included servers that are down and empty, because one may look so only in the fork, while the old majority still uses it.

## The fix

Each coordinator stores which servers it left out while no takeover was pending, with the map version at which each went down (`Pool::excused`). A takeover does not wait for those.
The committed log had already taken them out of the count, so they are like servers that were removed. A fork adds none to the list, and one that comes up drops out of it. At least one server must answer.

An entry is kept for as long as the replicated state has the same outage. Working it out afresh from the status would not do, since the status can be a second old just after a restart.

The test is `a_power_cut_waits_for_an_empty_server_only_if_that_was_up_before` in `crates/coordinator/tests/processes/stamps/blind.rs`. It also checks that a server which goes down only in the fork is waited for.

The cost is one more field in the coordinators' notes and accounts, within versions that are not yet released.

## What is left

An empty server that dies in the power cut itself, or in the second or so before it, still needs `remove --lose-data`. The coordinators cannot tell it from one that is cut off.
