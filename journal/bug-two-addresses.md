# A server with two addresses stayed down after one restart

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

A server was added by its IP address, and its name was later listed too. After it restarted, its old life stayed "down" and `status` unhealthy, until somebody ran `remove`.

## The cause

The vacant address took the new process in first. At the other address it was then a process that the cluster knew, and only an unknown one counted as a successor.

## The fix

A process that joined later than a server, and has answered at that server's very socket for 3 s, succeeds it too. As before, a server that answers at any watched address is kept.

## The test

`names::a_server_that_restarts_and_joins_under_its_other_address_is_given_up_under_the_first` in `crates/control/tests/cluster`, which fails without the fix.

## The cost

None.
