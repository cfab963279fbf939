# Design: operations

These decisions are about building, running, watching and upgrading a cluster. The [bugs](../../bugs/operations/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [server-life](server-life.md) | 2027-01-06 | How a memory server starts, stops and is recognised. |
| [upgrade](upgrade.md) | 2027-01-06 | How a cluster is upgraded around a running pool. |
| [listing-hot-keys](listing-hot-keys.md) | 2027-01-06 | How `top` finds the keys that copies answer. |
| [guided-build](guided-build.md) | 2027-01-05 | What a profile-guided build gains. |
| [first-use](first-use.md) | 2027-01-06 | Where a new user stumbled, and what a review of the style found. |
| [readiness](readiness.md) | 2027-01-08 | How `/ready` and `status --check` avoid being stale. |
| [frozen-snapshots](frozen-snapshots.md) | 2027-01-08 | How the coordinators' state gains fields and rules, and how upgrades are tested. |
| [default-addresses](default-addresses.md) | 2027-01-08 | Which address a process gives out, and what the units and alerts got wrong. |
| [bridge](bridge.md) | 2027-01-10 | How a bridge release took old formats out of the running system. |
| [encrypted-links](encrypted-links.md) | 2027-01-10 | How links are encrypted, what that costs, and how secrets change in a running cluster. |
| [rolling-upgrades](rolling-upgrades.md) | 2027-01-10 | How two releases serve together, how that is tested, and how the Helm chart restarts pods. |
| [the-nodes-crates](the-nodes-crates.md) | 2027-01-10 | Why the node is six crates, and what that costs. |
| [a-shorter-manual](a-shorter-manual.md) | 2027-01-10 | What the users' pages keep, what moved to the internals, and why they are not half as long. |
