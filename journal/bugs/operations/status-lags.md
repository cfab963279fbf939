# `status` stayed healthy for a second after most servers had crashed

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

After two of three memory servers were killed, a `status` that began over 1 s later still said healthy. The manual says half a second.

## The cause

`status` showed only the verdict that a server is down. When most fail at once, that verdict waits 800 ms on purpose, in case the fault is the leader's own.

## The fix

The verdict still waits, but `status` lists a server as a problem as soon as the leader's probe finds nothing there, or another process.

## The test

`operators::status_shows_within_half_a_second_that_most_servers_have_crashed` in `crates/control/tests/cluster`, which fails without the fix.

## The cost

A leader that is cut from a server now makes `status` unhealthy even while the nodes reach that server.
