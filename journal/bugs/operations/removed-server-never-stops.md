# A server that was removed while away never stopped

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

A paused server was drained and removed. When it came back and got SIGTERM, it waited for ever for a drain, though it held nothing.

## The cause

A server stops once a probe has written that it is released. A removed address got that last probe only if the one before had found the server, and only from the same leader.

## The fix

Every leader probes each removed address every 2 s, without claiming anything, until it has released the server there or found that something else answers.

A later tester found the same wait in a server that was replaced by pointing its name at a new host. No address leads to it any more, so the socket at which it last answered is now listed as removed.

## The test

`stopping::a_server_that_was_removed_while_away_stops_when_it_is_back` in `crates/cli/tests/operations`, which also changes the leader. It fails without the fix.
`names::a_server_whose_name_went_to_a_new_host_is_released_when_it_is_back` in `crates/control/tests/cluster` fails without its second part.

## The cost

An address where nothing ever answers again is dialled every 2 s for as long as the cluster remembers it.
