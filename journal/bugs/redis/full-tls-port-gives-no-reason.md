# A full TLS port closed clients with no reason

Date: 2027-01-09

Found by an independent test of the Redis port.

## How it showed

A client beyond `--max-clients` saw its handshake fail.

## The cause

The error was written to a TLS session that had not shaken hands, and the socket was closed at once.

## The fix

`surplus.rs` keeps such a client for up to 10 s, finishes the handshake, and sends the error. It keeps at most 256, and a sixteenth of the open-file limit. A new one displaces the oldest.

## The tests

`a_full_tls_port_says_so_even_beside_clients_that_never_shake_hands`.

## The cost

Each client that is turned away costs a handshake. In a flood of them, those that are displaced still get no reason.
