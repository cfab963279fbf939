# Upgrading around a running pool

Date: 2027-01-06

## The problem

The data lives only in the memory servers' RAM, and this release changes the messages of nodes and
coordinators. With one version for all links, an upgrade would have meant a dump and a load of 1.5 TB.

## Links

A link's version is now that of the role that accepts it: 1 for memory servers and 2 for the rest. Both
ends used to send their hello at once, so the dialer had to choose a version before it knew the role.

| Option | Outcome |
|---|---|
| Tell each dial which role it expects | Not built. It changes the interface between the node and each of its drivers. |
| The dialer waits for the acceptor's hello | Chosen. Its proof had to wait for that hello anyway, so it costs no round trip, and the last release's servers see the same bytes. |
| Let new coordinators speak version 1 too, for a rolling upgrade | Not built. Old nodes cannot read the new records, nor keep the new promises. |

## The coordinators' state

Decoding old bytes is the easy half: stored enums only gained variants at their ends. But a folder holds a snapshot and up to
4,096 commands after it, and the new code applies those. If it placed one segment elsewhere than the old code did, the map would
no longer describe the pool.

| Option | Outcome |
|---|---|
| Have the old release write a last snapshot | It has no such command, and a crashed one could not. |
| Keep a frozen copy of the old state machine | Not built. It is about 2,000 lines, for one start of each coordinator. |
| Keep the meaning of every existing step, and mark the change of release in the log | Chosen. New behaviour goes into new steps, or waits for `Step::Upgrade`. |

`crates/control/tests/replay.rs` holds this to 37 logs that 02224e8 wrote in the simulator and the model, with the
state that each added up to. They have every kind of step and proposal but `Spare`.
