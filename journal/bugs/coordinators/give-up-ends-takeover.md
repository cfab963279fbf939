# `accept-loss --give-up-down-servers` ended a pending takeover

Date: 2027-01-07

## Who found it, and how it showed

A tester of replaced coordinators found it. Two of three servers ran on behind a cut with the old majority. The operator added a server and passed the flag, as `accept-loss` itself advised.
Both sides then acknowledged writes, and all 400 reads on the far side were wrong.

## The cause

The flag took the far servers out of the fork's map, so all that were left answered. Only `remove` was guarded. The flag says that their data may go, and not that they are off.

## The fix

In a fork, `accept-loss` gives no server up and does not advise the flag. It names the servers, and says to make sure that they are off and to use `remove --lose-data`.
It waits as for any other obstacle. Failing at once would break a restore that is started while restarted servers are still being replaced.

The test is `accepting_a_loss_gives_no_server_up_during_a_takeover` in `crates/coordinator/tests/processes/stamps/blind.rs`.

The cost is that a server which does not return from a power cut of the whole cluster needs `remove --lose-data`, where the flag was enough.
