# Default addresses, and the units

2027-01-08

## The problem

A node without `--listen` gave out 127.0.0.1 to other hosts. It took shards, and correct nodes that joined later were left out for not reaching it.
The library and `bench` had the same default, while `load` and the ledger worked an address out for themselves.

## Options

| Option | Verdict |
|---|---|
| The leader refuses loopback addresses. | It does not know whether all nodes share a host, and a join gets no reply that could say why. Defaults would still fail. |
| The leader uses the address that the link came from. | The node must bind before it joins, so it would always listen on all addresses. |
| The node asks the kernel for its address towards the coordinators. | Chosen. It is done once, in `Config`, for every program. |

Debian resolves a host's own name to 127.0.1.1. So a route that is not loopback is preferred, and if there is none, the coordinator's name is given out.
Three hosts in network namespaces, with such names and no `--listen` anywhere, formed a cluster and loaded from each host, with one coordinator and with three.

Without a secret everything stays on loopback. With one, a memory server listens on all addresses, since it knows no peer to face.

One case is left. A node that is told `localhost` for a lone coordinator cannot know that other hosts will join.
To serve them it would have to listen on all addresses, and so would every node of a cluster that is meant to stay on loopback. That was not built.

## The units

- systemd stops restarting after five starts in 10 s, which a restart each second reaches. That limit is now off.
- A target waits for the units that it wants, and for their `ExecStartPost`, so a cluster that was not ready held up the boot. Without default dependencies it does not.
- `reboot.target` and `poweroff.target` are forced after 30 minutes, whatever a unit's stop timeout is.
- Nodes are not ordered after their host's coordinator. The others keep a majority, and the order would make a node's start wait for the coordinator's `/ready`.

The units were checked with `systemd-analyze verify`, and not on a booted host.

## Alerts

The critical alert for a crowded pool ended when the pool became full. Two short repairs five minutes apart looked like a stuck one.
A leader in doubt kept the alert for no leader quiet. All three were found by reading.
