# A server with two addresses stayed down after one restart

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

A server was added by its IP address, and its name was later listed too. After it restarted, its old life stayed "down" and `status` unhealthy, until somebody ran `remove`.

## The cause

The vacant address took the new process in first. At the other address it was then a process that the cluster knew, and only an unknown one counted as a successor.

## The fix

A process that joined later than a server, and has answered at that server's very socket for 3 s, succeeds it too, unless the server holds last replicas. As before, a server that answers at any watched address is kept.

The first version had no such exception, and lost data. A tester of the fix routed two servers' addresses to a third member for 8 s, and both live servers were given up. From the leader's
side that looks exactly like two restarts.

## The test

`names::a_server_that_restarts_and_joins_under_its_other_address_is_given_up_under_the_first` in `crates/control/tests/cluster`, which fails without the fix.
`names::last_replicas_are_not_given_up_because_their_addresses_lead_to_a_later_member` failed with its first version.

## The cost

A server with two addresses that loses last replicas still needs `remove --lose-data`, and `status` says so.
