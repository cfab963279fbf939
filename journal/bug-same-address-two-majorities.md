# Two leaders, when a replacement has its predecessor's address (open)

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators' stamps found it. Coordinator 1 is listed by a virtual address. A site with 1, 2 and a node is cut off, and 1 is replaced behind the same address with an empty folder. The site then reaches the pool before it reaches the rest.
The tester saw two leaders and 271 to 800 wrong reads in 3 of 3 runs. With an address of its own, the replacement waits.

## The cause

It came with [the stamps](bug-restart-with-one-down.md). `is_in_place_with_majority` in `restart.rs` takes the same dialled socket as proof that the earlier run is dead. No era is raised, so both majorities stamp.

## What is left to try

No fix has been tried, for lack of time. This idea comes from reading the code, and is untested.
Ask for proof that does not depend on the address, such as the same boot and the lock on the same folder, and otherwise wait for the absent coordinator. An empty folder would then wait again.

## The test

`tools/known-issues/cases/same_address_two_majorities.py` is expected to fail.

## Since then

Treating every restart that relies on the pool as a takeover was drafted and dropped: only a newcomer ends a takeover, and making it one adds over 3 s to each such restart. What is needed is a proof that the earlier run is dead which does not depend on its address. Failing that, only a run with its own folder should rely on the pool.
