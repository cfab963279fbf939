# The largest group, and not a large one

Date: 2027-01-06

**The problem.** In simulator seed 86886, 24 nodes with most links cut took 3.4 s to settle. The [group](group.md) was chosen by a rule of thumb:
take the member with the fewest cut links, drop those that it is cut from, and repeat. That rule can find fewer members once some that it left out have gone,
or more. So the coordinators' standings changed with each eviction, the lead changed hands, and the new leader evicted those that it did not hear.

One seed in 100,000 understated it. Few draws had scattered cuts among many nodes, so we added a draw that cuts each link between nodes with a chance
of a half, and each link to a coordinator with 15%. These runs had 10 to 40 nodes.

| Option | Runs that failed | Verdict |
|---|---|---|
| A standing never counts fewer than the present group | 5 of 300 | It mends 86886. A rival could still find more, and in some runs the lead went round for as long as we watched. |
| Hand over only for a large or lasting gain | Not built | A later hand-over is worse, since it evicts members after the 2 s. |
| Search for the largest group | 0 of 1,000 | Chosen. The going of a member cannot reveal a larger group, so standings change only with the links. |

The search is branch and bound, and its first descent is the old rule, so it picks the same group wherever that rule was right. It stops after
four million pairs of members, and a coordinator searches again only when a report changes. A unit test finds it exact enough at 40 members for any share
of cut links. At 300 it may stop early, and the group is then one to which nobody could be added.

## Three more ways to evict without cause

- **A deposed leader** (seed 317474). It was cut from the other coordinators for 7 s. When their gossip came again, it decided an eviction by its old map,
  before it learnt of the new leader. The simulator commits such strays more freely than Raft would, but nothing in the coordinator ruled it out.
  A leader now evicts only once it has been in touch with a majority for 250 ms.
- **Old renewals.** A link that healed delivered the renewals that it had held up, though the node had long closed it. The node seemed to be back, got a shard,
  and was evicted before it had dialled again. A member that was cut from coordinators now gets work only after 500 ms back in the group, which one renewal cannot give it.
- **Damage that was counted twice.** A shard with two stale tables counted as unreadable without the first one's server. And standings compared only whether there was
  damage, while each coordinator chose by how much. A coordinator that reached less data then seemed better, and the lead went round, with an eviction every 1.7 s.
