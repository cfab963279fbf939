# A memory server that was frozen with a node hid the freeze, and old writes applied

Date: 2027-01-10

## Who found it, and how it showed

An independent test of frozen hosts found it. A node and one of three servers are frozen with their clocks for 4 s, while the coordinators restart. The other servers are 2 ms away.
In 4 of 12 runs, the `SET`s in the node's sockets applied 4 s late, and undid spends.

## The cause

After [a rejoin](old-writes-after-a-rejoin.md), a write waited for the clock of any one server. The one that was frozen too showed no freeze, and answered first.

## The fix

The write waits for two servers' clocks (`MissedTime::check_until`). That wait needs a bound, or a node that reaches only one server could send no write.

Our first bound was 250 ms (8a29c450). A second independent test passed it with 0.1 s of lost packets at the thaw, in 10 of 10 runs.
So the wait now also lasts until 1.8 s after a second server was last heard, by which time a write from the thaw has been refused. With cuts of 0.1 to 2.5 s, no old write applied in 5 runs.

## The test

`a_write_waits_for_a_second_server_in_case_the_first_was_frozen_too` in `missed_time.rs`. The tester's script then showed the bug in 0 of 12 runs, beside 4 of 12 without the fix.
The case `write_after_a_shared_freeze` has the lost packets.

## What it cost, and what is left

The first write on a session, and one after a steward's frames were held up, waits for the second fastest server. With only one server in reach it waits 250 ms,
or is refused if the last of the others fell silent in the 1.8 s before.

A freeze still goes unseen at first if two servers shared it, or the only one that the node had reached for 1.8 s. `a_write_is_held_although_two_servers_shared_the_freeze` is expected to fail. Waiting for every server would stop such writes whenever one is away.

## An eviction as the witness, 2027-01-10

More servers can only make the case rarer, so the last fix uses another witness. A freeze that matters outlasts the lease, so the node is evicted, and it cannot miss that.

- After an eviction, writes wait for the next lease. The majority that grants it shares a coordinator with the one that evicted the node, so that coordinator's clock shows the freeze.
- If any coordinator is a process that the node had not heard before its last lease, the length is unknown. The node then assumes 120 s, which is as long as TCP may wait to send bytes again.

Treating every eviction as a freeze would be simpler. It lost because each cut that heals would then refuse the first writes of all older connections.

`a_write_is_held_and_then_refused_although_two_servers_shared_the_freeze` covers both branches, and the case `write_after_a_shared_freeze` now also freezes two servers.

A node that is only cut off while a coordinator restarts now treats its connections as after a freeze. If no coordinator runs during the whole freeze, nobody is evicted and only the servers can show it, but no other client is served in that time either.
