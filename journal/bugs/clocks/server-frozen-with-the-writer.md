# A memory server that was frozen with a node hid the freeze, and old writes applied (partly open)

Date: 2027-01-10

## Who found it, and how it showed

An independent test of frozen hosts found it. A node and one of three servers are frozen with their clocks for 4 s, while the coordinators restart. The other servers are 2 ms away.
In 4 of 12 runs, the `SET`s in the node's sockets applied 4 s late, and undid spends.

## The cause

After [a rejoin](old-writes-after-a-rejoin.md), a write waited for the clock of any one server. The one that was frozen too showed no freeze, and answered first.

## The fix

The write waits for two servers' clocks, or for one and 250 ms (`MissedTime::check_until`). Without that bound, a node that reaches only one server could send no write.

## The test

`a_write_waits_for_a_second_server_in_case_the_first_was_frozen_too` in `missed_time.rs`. The tester's script then showed the bug in 0 of 12 runs, beside 4 of 12 without the fix.

## What it cost, and what is left

The first write on a session, and one after a steward's frames were held up, waits for the second fastest server. With only one server in reach it waits 250 ms.
A freeze still goes unseen at first if two servers shared it, or if no other answers in that time.
A second independent test showed the latter with 0.1 s of lost packets at the thaw, and the case `write_after_a_shared_freeze` has it. All 64 old `SET`s apply.
The next fix to try is to let the bound release only writes that were made after the doubt arose, and to refuse older ones. It was not tried.
