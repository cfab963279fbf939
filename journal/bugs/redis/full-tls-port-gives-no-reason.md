# A full TLS port closed clients with no reason

Date: 2027-01-09

Found by an independent test of the Redis port.

## How it showed

A client beyond `--max-clients` saw its handshake fail.

## The cause

The error was written to a TLS session that had not shaken hands, and the socket was closed at once.

## The fix

`surplus.rs` keeps such a client for up to 10 s, finishes the handshake, and sends the error. It keeps at most 256, and a sixteenth of the open-file limit. A new one displaces the oldest.

## Clients that were still sending (2027-01-10)

A later test saw 5 of 60 clients get no reason. We did not have its script, and tried 60 clients at a time with several first commands.
Of 360, none that sent one short command missed the reason. With a value of 100 KB 12 did, with 1 MB 190, and with 200 short commands 1. Plain TCP did the same for long pipelines.

The port closed a client once 16 reads in a row had found bytes, so its sending failed before it read anything. Such a client now ends that turn's work on turned-away clients, and goes on in their next round.
All 2,160 clients of the same trial then got the reason.

## The tests

`a_full_tls_port_says_so_even_beside_clients_that_never_shake_hands`, and `a_full_port_says_so_to_a_client_that_sends_a_long_pipeline_before_it_reads`, which failed 3 runs of 3 without the second fix.

## The cost

Each client that is turned away costs a handshake. In a flood of them, those that are displaced still get no reason. With an open-file limit of 256, that was most of 60 at a time.
One that keeps sending is read for up to 10 s, at 64 KiB in a turn.
