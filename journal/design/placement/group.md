# One rule for cut links

> Partly replaced by [largest-group](largest-group.md). The group is found by a search, and not by taking the fewest cut links first.

Date: 2027-01-06

**The problem.** Failure detection was a list of cases, and real clusters with a few links cut fell between them. A node
cut from its peers was evicted and refilled 6 times in 10 s. One that two of four peers missed kept its shards. A leader cut from
the nodes never stepped down. Only the oldest member swept. A server's return evicted a node that was slow to redial it.

**The rule.** The *group* is a set of members that reach one another, the servers in use, the leader and a majority of the
coordinators. Take the member with the fewest cut links, drop those that it is cut from, and repeat. A server is given up if that
doubles the group and leaves all data readable. The lead goes to the coordinator whose group is best. Only the group gets work. A member
that drops out is evicted if it has a duty, and otherwise waits.

The alternatives were reasoned about, not built.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| How a member that is left out loses its shards | Eviction, once | Moves. They need its links to the pool and the leader, so eviction would remain as a fallback, and both do not fit in 2 s. Eviction also settles the writes that were sent to it. |
| Which group | Fewest cut links first | The largest clique. On every graph of six nodes the simple rule is within one of it. |
| Who works it out | Every coordinator | The leader. It cannot judge nodes that it does not hear, and a new one would start its wait afresh. |
| Ties | By address | By incarnation, which changes with each eviction and so would change the verdict. |
| Who sweeps | Every member, with a pause that grows with their number | One chosen member, which needs a rule for replacing it. |

## What went wrong

The simulator draws arbitrary cuts, one-way ones too. Of its first 300 draws 18 failed.

- A node's hurried renewals did not say that the coordinator had stopped answering. A link that worked one way looked whole, and the node got shards again.
- Coordinators compared groups by size, while each chose its own by size halved for each server given up. One that heard fewer nodes gave up a server, seemed better, and the lead went to and fro.
- Two coordinators with old news of each other passed the lead back and forth in one instant. A new leader now waits 100 ms.
- A member that is left out can go without a lease for long, and it judged expiry by clock offsets that were seconds old.
- A member that was left out was evicted again whenever a report caught it sweeping a server that it did reach. Only writes stuck at a silent server now count.

Then 40 real nodes, overloaded on a host with a load of 70 on 32 cores, had 15 evictions in one run and 11 in another, with no link cut.

- A node that woke from a stall was heard by a follower first, and its whole silence was held against it.
- Grants that a starved node had yet to read counted as a one-way link.
- A swamped server is silent to each node in turn. Now nobody is left out for a server that others keep regaining, for up to 5 s.

Four such runs afterwards had 0, 1, 0 and 8 evictions. In the last the store answered a sixth of what was offered. Six of the nine were of nodes whose
leases had run out, and three of nodes that were taken to be cut from a peer. So starvation can still pass for a cut.

## What is left

Once repair has emptied a server that was given up, a second one may be given up to let more nodes in. That can
evict members although no link has changed. The simulator ends its watch there. About one draw in 1,600 still fails. In the one that we read, a
leader that had been cut off proposed an eviction as its links healed. The simulator lets such a leader go on and commits its strays, while a real one steps down within 500 ms.
