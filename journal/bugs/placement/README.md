# Bugs: placement

These bugs are about which node holds which shard, and which nodes stay when links are cut. The [design](../../design/placement/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [cuts-settle-late](cuts-settle-late.md) | 2027-01-07 | A cluster could settle late under lasting cuts, and the simulator excused it. |
| [healed-link-moves-the-lead](healed-link-moves-the-lead.md) | 2027-01-07 | A link that healed moved the lead, and got a node evicted. |
| [leader-cut-from-one-server](leader-cut-from-one-server.md) | 2027-01-07 | A server could not be added or stopped while only the leader was cut from it. |
| [long-packets-dropped](long-packets-dropped.md) | 2027-01-07 | A node whose long packets were dropped got shards again and again. |
| [one-cut-link-evicts](one-cut-link-evicts.md) | 2027-01-07 | One cut link between two stewards evicted one of them. |
| [overlapping-cuts-stall](overlapping-cuts-stall.md) | 2027-01-07 | Two cuts in a row stalled a shard for over 2 s. |
| [ownership-stands-still](ownership-stands-still.md) | 2027-01-09 | Hot shards stayed pooled at low rates, or when their lookups timed out. |
| [rack-claim-counts-a-cut-coordinator](rack-claim-counts-a-cut-coordinator.md) | 2027-01-09 | `status` claimed to survive a rack while a coordinator was cut from the nodes. |
| [slow-only-towards-nodes](slow-only-towards-nodes.md) | 2027-01-10 | A node that was slow only towards other nodes kept its shards. |
| [tangled-cuts-settle-late](tangled-cuts-settle-late.md) | 2027-01-07 | Tangled cuts could settle late, or evict a node as they healed. |
| [group-changes-long-after-cuts](group-changes-long-after-cuts.md) | 2027-01-10 | Open: under a tangle of cuts, the group changes again long after the 2 s. |
| [left-out-node-keeps-refused-shards](left-out-node-keeps-refused-shards.md) | 2027-01-10 | Open: a node that is left out keeps the shards that await `accept-loss`. |
