# Two releases serve together until an operator finalizes

Date: 2027-01-10

## The problem

Every upgrade so far stopped all nodes and coordinators, and had no way back but a dump. Bidders embed the library and are deployed on their own schedule, so an exchange cannot do that.
[The bridge](bridge.md) left one version in the map and a range of versions in the handshake. Nothing raised that version, and nothing kept a release to it.
The coordinators' log had to change as well, which has [an entry of its own](../coordinators/decisions-in-the-log.md).

## Who knows which release a node runs

| Option | Outcome |
|---|---|
| Its reports to the leader, as before | Lost. The leader's look can be stale, so an old node could join between that and the commit. |
| Its row in the map | Chosen. The step that raises the version checks every member, and the step that admits a node checks the version. The log orders the two. |

Coordinators and memory servers have no such row, so the leader checks those before it proposes. A coordinator that is rolled back in between exits at the entry, before it has served anything by it.
A memory server knows no formats. The upgrade waits for it, so that its end means that all is done, but an old one is not refused later: that could only cost a replica.

Three things were not obvious.

- **An evicted node is no member, but may still read the pool.** So the version rises only once the floor has passed the last eviction.
- **An evicted node may hold the last index of a shard.** Refusing it would lose keys, so the upgrade waits for it.
- **An old node may be unable to decode the map that would tell it to stay out.** So each grant has the version, and a grant's layout never changes.

## Guarding the formats

| Option | Outcome |
|---|---|
| Hand-made samples of every message | Not built. There are several hundred structs and variants, and a sample that nobody adds guards nothing. |
| Frames recorded in the simulator | Not built. They miss the coordinators' and the admin's links, and two fields of one type can change places unseen. |
| `serde-reflection` | Read, and not used. It needs every nested enum to be named, and keeps one type of each name, while there are several called `Head` and many `Result`s. |
| A deserializer that makes values up and notes what is asked of it | Chosen. It gives a line for each struct and variant that a few roots can reach. Postcard's bytes follow from those. |

Layouts that are written by hand get one sample of bytes each, which covers their usual case only. The check is off until 0.6.0 is released, since its formats still change.
It cannot see a new variant that is sent without asking the map. The scenario sees that only for what its load sends.

## The second release for the test

| Option | Outcome |
|---|---|
| A pinned older commit | Lost. It would stop talking to main with the next change to a message, and there is no released one yet. |
| A Cargo feature | Lost. The product would carry code that only a test uses. |
| A patch that CI applies to a copy of the tree | Chosen. It is also the example of how to change a format. Each hunk quotes a line or three, so that other changes seldom break it. |

The patch adds a reply between nodes and an entry of the pool's log, which nearly every put then uses, and a field of the coordinators' state. It also changes where segments are placed.
Once 0.6.0 is out, the same scenario should also run from that release to main.

- **The first run found that `upgrade` did not list ledgers,** since `status` leaves them out of the nodes. The state would have refused the step, and the command would have waited without a word. `status` now has `ledger_list`.
- **It then passed in all of ten runs,** on cores of which other work took 67 to 80%. Each had about 1.8 million operations, 26 restarts in turn and five kills, with no `TRYAGAIN` or `UNKNOWN`. The longest request took 0.54 to 0.69 s.
- **Without the gate on the log's new entry, it fails** at the first kill: old nodes take the new nodes' logs for damaged, and 621,399 requests answer `DATALOSS`.

Speed in a mixed cluster was not measured. A gate is one comparison, and links have no second path.

## Kubernetes

A StatefulSet's own rolling update stops a second server if it is undone midway. So pods are replaced by evictions, under a disruption budget.

| Who asks for them | Outcome |
|---|---|
| A script that the operator runs, as before | Lost. `helm rollback` would do nothing until someone remembered it. |
| A Helm hook | Not built. It would hold Helm for hours, and an update that is under way could not be rolled back. |
| A deployment that runs the same loop for good | Chosen. |

- **A broken image reached the ledger before the first coordinator.** Helm changes the sets one by one, and the loop had read the coordinators' set just before its turn. It could as well have been a memory server. Each set now carries a hash of the settings, and the loop waits until they agree.
- **That ledger could then never be evicted,** since a budget over one pod lets no unready one go. A ledger's budget now always does.
- **A rollback can lower the number of servers,** which ends several at once and asks no budget. A template cannot refuse that, since a rollback renders none. Leaving `replicas` out would let a forced replace set it to one. So an admission policy refuses it.

There was no container engine, so the recipe has never been built.
