# Hosts that resolve their own name to loopback stayed down after a power cut

Date: 2027-01-09

Found by an independent test of maintenance.

## How it showed

Three hosts each ran a coordinator and a memory server, and resolved their own name to 127.0.1.1, as Debian does. After a power cut and a change of leader, `accept-loss` waited for ever for servers that were said to be out of reach.

## The cause

Only another process at a server's own socket proves that the server is gone. Each coordinator took that socket from its own resolver, so the one on the server's host disagreed with the others.

## The fix

Probes and visits to the stamps now get the socket from `coordinator/src/place.rs`. A socket on loopback is stored as the host's address that faces the other coordinators, if the same server answers there.
When a name leads to a new process, the stored socket is dialled too, and counts if that very process answers. The proof is no weaker than before, and now also covers a host with two networks.

## The test

`a_server_has_one_socket_whether_or_not_its_name_leads_to_loopback` in that file.

## The cost

A probe takes up to 100 ms longer while a name leads to a new host and the old one is silent. A loopback socket that an earlier release stored is put right only once its server has answered this release.
