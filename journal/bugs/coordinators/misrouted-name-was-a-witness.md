# A name that led to the wrong server counted as a witness

Date: 2027-01-07

## Who found it, and how it showed

A tester of the operator's tools read it in the code, and a developer reproduced it. One coordinator is down, the other two are cut from a pool of two, and one server's name leads to a stranger.
They took the map from version 8 to 20 with no stamp. One then came back with an older folder beside the one that had been down, and those two served version 8.

## The cause

A server counts as stamped once it is gone, or a pool that had restarted could not be replaced while a coordinator is away. Any other process at its *address* was taken as proof of that.

## The fix

The proof is now the one that the leader's probes use: another process at the same IP address and port. The list of servers in each folder carries where each name last led (`Pool::server_listening` in `coordinator/src/lineup.rs`).

## The test

`a_stranger_stands_in_for_a_server_only_at_its_own_socket` in `crates/coordinator/tests/processes/stamps/witnesses.rs`. It also shows that servers which restart under their names are still replaced.

## What it cost

If more than half of the servers move to new hosts under their names while a coordinator is away, the map waits for that coordinator.
