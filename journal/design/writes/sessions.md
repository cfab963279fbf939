# Sessions that cost little in a large cluster

Date: 2027-01-08

**The problem.** Each poll walked all sessions up to three times, each frame searched them for its link, and every pair of members exchanged a ping every 100 ms.
An idle node of 128 took 6% of a core, and 400 on one machine evicted each other. The roofline is a node's own 100 ticks a second, and the pings that renew its leases from 1.5√N stewards.

| Build | An idle node of 128, % of a core | Of 400 |
|---|---|---|
| Before | 6.5, 5.8, 10.8 | 7.2, which was nearly the whole machine. `status --check` failed. |
| An agenda of sessions, and a table of links (e9534630) | 6.1, 5.9, 8.9 | |
| Fewer pings between nodes with no shards (5a5a4b1d) | 3.4, 3.8, 3.9 | 5.4, and `status --check` passed. |

The builds ran in turn on an idle 32-vCPU EPYC VM, whose host took over 120 s from the third round. 400 nodes ran once, started all together, and the leader's log had 368 lines about evictions before and 31 after.

**We had expected the walks to matter most.** The agenda gained nothing that these runs can show. The cost is in waking up, so it follows the number of frames. For the same reason a ping is now confirmed
at once, and not by a timer 20 ms later. That was not measured by itself.

## The agenda

It is a tournament over the seats, with three times for each session. A heap would need new keys whenever the patience changes, which is every round. A list of active sessions would hold every one that owes a confirmation.
A session is marked whenever it is lent out, so no caller has to tell the agenda anything, and the simulator compares the two after each poll.

## Pings

The coordinators choose the group from links that are reported together. If the idle links of a split cluster were reported seconds after the stewards', the largest group would seem to be all the nodes without shards.

| Option | Verdict |
|---|---|
| No link between nodes without shards | Not built. A new steward would need hundreds of handshakes during a failover. |
| All nodes ping at one instant, to share wake-ups | Not built. At 400 nodes that would stall each for about 2 ms. |
| Every 200 ms, which changes no report | It only halves the cost. This is what up to 40 members get. |
| 5 ms for each member, and at once when a steward is missed for 160 ms | Chosen. An idle link that was cut with a steward's is reported at most about 170 ms after it, and the coordinators allow 200. |

The price is a burst of pings when a steward dies or stalls. And a cut among nodes without shards may go unseen for 2 s at 400 members, so that one of them is made a steward and must then be replaced.
