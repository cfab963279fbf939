# A new server under a cut-off server's name ended a pending takeover

Date: 2027-01-07

## Who found it, and how it showed

A tester of replaced coordinators found it. Two coordinators, a node and one of two servers were cut off and ran on. The coordinators and the server were started anew at the other site,
the server under its name on another IP address. No admin command was run. Both sides then served, and all 400 reads on the far side missed acknowledged writes.

## The cause

A leader replaces a server whose name has led elsewhere for 3 s, if it holds no last replica. That costs no data, but in a fork it also takes away the server that the takeover was waiting for.
Every server in the fork's map then answered, so the takeover ended with one of two old servers marked. The old majority kept its half, and never saw the new era.

## The fix

The desk tells `Control` while a takeover is pending (`set_forked`). The leader then replaces a server only if its successor is at the same IP address and port, which is the proof that stamps already need.
Replacing none at all would be simpler, but then no power cut would end.

The test is `a_new_server_under_the_name_of_one_that_is_out_of_reach_ends_no_takeover` in `crates/coordinator/tests/processes/stamps/blind.rs`.

The cost is that a server which really has moved during a pending takeover needs `remove --lose-data` and `add`, even if it holds no last replica.

## What is left

A fork also drops a server that is draining and holds nothing. [A new drain is refused](drain-ends-takeover.md) for that reason.
