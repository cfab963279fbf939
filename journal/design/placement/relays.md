# A third node relays for a cut link

Date: 2027-01-08

**The problem.** [One cut link between two stewards evicted one of them](../../bugs/placement/one-cut-link-evicts.md), and its clients got `UNKNOWN`. The stall was at least 750 ms: 400 to report the link, and 350 to confirm that.

| Option | What it gives |
|---|---|
| One of the two hands its shards over. | No eviction. But the writes under way between them get no reply, and with no recovery no tail decides them. So *both* nodes' clients would get `UNKNOWN`, where before only one's did. |
| A relay, and the group counts a relayed link as whole. | Nothing moves. But a relay can be evicted for cuts of its own, which then cuts further links, and each such step takes 750 ms again. |
| A relay, and the group still goes by direct links. | The writes get their replies. The node that is left out hands its shards over, and is evicted at once if its relay fails before that, since its 750 ms have run meanwhile. |

The first two were compared on paper, and the third was built.

**How.** A session already keeps each frame until it is confirmed, and drops what comes twice or early. So a relay needs no state and no trust: it passes bytes from one of its sessions to another.
Leases, stamps and proofs are in the frames' heads, and hold under any delay. There is no new safety rule.

An end that has missed the other for 160 ms sends an empty *call* every 20 ms, through one member after another. Only the end that gets calls starts to copy its stream. To relay on silence alone would triple the frames for a peer that is merely swamped.
The direct link stays open and gets the frames too, so it is reported, and heals, at the same times as before. A session that has a relay is no relay itself, or frames could go round.

**A wrong guess.** At first an end answered calls only if it missed the caller too, since a cut of one way soon stalls TCP both ways. In the simulator it does not, and 36 runs had 50 `UNKNOWN`.
Now calls that keep coming for 40 ms are enough. A node that wakes from a pause gets all of its calls at once, so that starts nothing.

**A second one.** A session sends a frame again only if it left as a datagram, so one that a relay dropped was missing until the link healed. A pause of 200 ms at one end was enough.
An end now sends all again after 160 ms without a confirmation, through the relay that it last heard by. That took 48 simulated runs from 1,742 errors to none.

**What it gained.** In one run of the scenario `one-cut-link`, with a cut of both ways and then of one, 459,279 requests had no error and the longest took 213 ms. Nobody was evicted.

**What it costs.** Each member sends 50 calls a second for a steward that is dead, until it is evicted. A relayed request takes two more hops, and its relay copies each byte twice.

Two of the first few hundred seeds with cuts then failed, with a node that was left out and kept its shard. The planner gives idle nodes nothing while a steward awaits its eviction, and this one awaited none.
