# Design: placement

These decisions are about which node holds which shard, and which nodes stay when links are cut. The [bugs](../../bugs/placement/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [placement](placement.md) | 2027-01-05 | How the planner weighs a move's gain against its cost. |
| [thrash](thrash.md) | 2027-01-06 | Why shards moved back and forth under a bulk load, and how a swamped node is rescued. Partly replaced by [one-judge](one-judge.md). |
| [slow-nodes](slow-nodes.md) | 2027-01-06 | Why a slow node gives up every shard, and what limits copies at 40 nodes. |
| [fewer-stewards](fewer-stewards.md) | 2027-01-06 | Why only some nodes of a large cluster hold shards. |
| [releasing-stewards](releasing-stewards.md) | 2027-01-10 | When stewards are called and released, and why shards are not pooled to have fewer. |
| [heavy-shards](heavy-shards.md) | 2027-01-05 | When a shard of 300 MB is worth moving. |
| [group](group.md) | 2027-01-06 | How one rule settles the cluster under any cut links. Partly replaced by [largest-group](largest-group.md). |
| [largest-group](largest-group.md) | 2027-01-06 | Why the group is found by a search, and not by a rule of thumb. |
| [racks-and-sides](racks-and-sides.md) | 2027-01-08 | How replicas are kept in different racks and on different sides. |
| [late-parts](late-parts.md) | 2027-01-08 | How a slow server, node or disk is found, and why the cluster does without it. Partly replaced by [one-judge](one-judge.md). |
| [relays](relays.md) | 2027-01-08 | Why a third node carries the frames of a cut link, and one end still gives up its shards. |
| [thresholds](thresholds.md) | 2027-01-08 | The exact rules for evictions, the group, lateness, the planner and the lead in 0.4.0. |
| [one-judge](one-judge.md) | 2027-01-10 | Why a slow part is borne until its harm has cost as much as doing without it. |
| [noisy-hosts](noisy-hosts.md) | 2027-01-10 | How the judge and the balancer learn what delays are usual, so that noise moves no shard. |
| [unequal-nodes](unequal-nodes.md) | 2027-01-10 | What limits static placement, what the best placement would pass, and how the planner sees a full core. |
| [moves-that-pay](moves-that-pay.md) | 2027-01-10 | How a move's gain is reckoned in queueing, how long it holds writes, and what it gains over static placement. |
| [load-and-ceilings](load-and-ceilings.md) | 2027-01-10 | Why called stewards get load and no share, how refusals show what a steward can carry, and what bounds the gain over static placement. |
