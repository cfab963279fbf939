# A node that advertised an IPv6 address listened only on IPv4

Date: 2027-01-09

Found by an independent test of the network settings.

## How it showed

With an IPv6 `--advertise` and no `--listen`, the node ran, and its address refused connections.

## The cause

Only the port was taken from the advertised address.

## The fix

The node listens on `[::]` if that address is IPv6, or is a name that has only IPv6 addresses.

## The test

`a_node_gives_out_an_address_that_other_hosts_can_dial` in `crates/client/src/config.rs`.

## The cost

An advertised name is looked up once at the start, unless `--listen` is given.
