# A coordinator that could not do a leader's work kept the lead, or was offered it without end

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators found three faults under which a healthy majority ran and the store still stopped.

| Fault | What happened |
|---|---|
| A firewall dropped the packets to the leader's port. Its own connections worked. | Writes stalled for 11 s of 12. |
| The leader was cut from the memory servers, and two of them restarted. | Neither was used again, so writes stopped. |
| A follower's `fsync` hung, and it heard one node more than the others. | It was offered the lead 85 times in 18 s, and no node could join. |

The same tester suspected that a leader which is paused 97% of the time keeps the lead, and that one whose disk hangs ignores SIGTERM. Both were true.

## The cause

Two things chose the leader. Raft asks whether it can call a majority, and `Control` asks which nodes it hears. A leader must also be dialled, write,
run and reach the pool, and nothing asked about those. The undialled leader could not even learn of a rival, because gossip arrives only on the others' calls.

## The fix

Each coordinator finds its own flaws and tells them in the answers to roll calls, which an undialled leader still gets (`coordinator/src/fitness/`).
One function says whether a coordinator *outranks* another. The leader hands over to one that outranks it. The standing of one that it outranks is taken out of
that one's gossip, so `Control` sees no rival there and the two rules cannot pass the lead to and fro.

| Flaw | Evidence | Outranked by |
|---|---|---|
| Its disk hangs | A write has taken 1 s. | Any without it |
| It cannot be dialled | Most that it calls have failed to open a new link to it for 0.8 s. | Any without it that hears half as many nodes |
| It is starved | Naps of 10 ms take 60 ms on average. | The same |
| It misses a server that the map lacks | Another has reached that server for 2 s. | The same |
| It misses a server that the map has | The same. | Any that misses fewer and has as good a standing |

A server counts as missed only if another coordinator reaches it, and only after 2 s. Otherwise each death of a server would move the lead to whoever
noticed last. The fourth row is apart from the fifth because a count alone ties when each coordinator is cut from a different server.

A second tester broke the first version with a server that had left on SIGTERM and came back. Only the map's addresses were dialled, so nobody missed it. Now all are dialled at which a leader
would look, and a server counts only if a leader would add it.

An idle disk is not known to hang, so one offer can still fail. Whatever the reason, a coordinator that fails to take the lead is passed over for 250 ms,
and for twice as long each time. `drain` does not count on a coordinator whose disk hangs.

On SIGTERM the process joined the thread that writes, and it opened its folder before it looked for the signal. Each of those waits is now bounded.
Nothing that is unwritten has been acknowledged.

Two other ways were considered and not built. Keeping a flawed coordinator from campaigning would delay a failover when only it has the newest log, and handing over
afterwards costs less. Sending gossip back with the answers would have mended only the first fault.

## The tests

`crates/coordinator/tests/processes/fitness.rs` has each fault on real processes, which get their own `fdatasync` and `connect` (`faults.rs`). All failed before.
With the tester's scripts, writes stall for 0.3 s behind the firewall, all three servers are used, and the hung disk costs two elections.

## What it cost

- Each coordinator dials each memory server twice a second, and wakes every 10 ms.
- A roll call's answer also carries the giver's gossip.
- A grave flaw can move the lead to a coordinator that hears fewer nodes, and the rest are then left out.
- `hotshard add` and a server's SIGTERM [were mended later](../placement/leader-cut-from-one-server.md).
- The simulator models Raft, and runs none of this.
