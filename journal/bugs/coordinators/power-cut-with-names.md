# With servers listed by name, a cluster did not come back from a power cut

Date: 2027-01-07

Found by a tester of the coordinators.

## How it showed

Every process was killed and started again at the same address. All servers then "could not be used", and `accept-loss` never ended. The packaged configuration lists servers by name.

## The cause

A server with last replicas is given up only for a new process at the very socket where it answered. Where its name had led was only in the leader's memory, so to a new leader every socket was the wrong one.

## The fix

The socket goes into the log whenever a server answers to its name at a new one.

## The test

`names::named_servers_that_restart_in_place_are_used_again_by_a_leader_that_never_knew_them` in `crates/control/tests/cluster`, which fails without the fix.

## The cost

One entry in the log for each named server. A server that comes back at another IP address still needs `remove --lose-data`, since that cannot be told from a name that is wrong.

If the servers restart while the coordinators are stopped for an upgrade, `accept-loss` needs `--give-up-down-servers`, and says so. A tester of the operator's tools found that, and it was left.
The earlier releases stored no sockets, so a restarted server cannot be told from a wrong name, and guessing would give up last replicas. With the flag, the cluster was healthy within 5 s.
