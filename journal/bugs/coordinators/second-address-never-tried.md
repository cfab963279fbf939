# A name's second address was never tried if the first dropped packets

Date: 2027-01-09

Found by an independent test of the network settings.

## How it showed

The memory servers' names gained IPv6 addresses, and a firewall dropped IPv6. The leader lost the pool at once, and nodes that restarted never served again.

## The cause

The next address was tried only after an error. With no answer, the whole attempt timed out first, and the next began at the first address again.

## The fix

Coordinators and admin commands try the next address beside the first after 50 ms. They keep the resolver's order, since they know processes by their sockets.
A node makes one attempt at a time, and puts an address that left a dial unanswered after all others.

## The test

`names::an_operator_gets_past_an_address_that_never_answers` and `names::a_node_gets_past_an_address_that_never_answers` in `crates/coordinator/tests/processes`.

## The cost

Each silent address delays a coordinator's dials by 50 ms, and a node's first dial by 0.7 s.
