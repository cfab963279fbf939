# Breaking the log of decisions, and rolling upgrades

Date: 2027-01-10

We tried to break [the log of decisions](../design/coordinators/decisions-in-the-log.md) and [rolling upgrades](../design/operations/rolling-upgrades.md) on real processes. We saw no wrong answer and no loss, and fixed four faults.
All runs used the tests' build on a crowded machine.

## What was wrong

**Large decisions did not cross a narrow link.** A command was small, but the decision that forms 65,536 shards takes over 2 MB. Raft sent up to 300 entries in one call, gave that 2 s, and then began the same call again.
After two failovers, a coordinator with an empty folder caught up over a link of 2 MB/s in 2.4 s before decisions, and with them not in 45 s. Over links of 1 MB/s such a cluster never formed.
A call now ends at the entry that takes it past 1 MiB, and gets a second for each MiB, as a snapshot does. A limit on bytes alone would not do, since an entry cannot be split. That coordinator now catches up in 7.3 s.

**Each decision looked at every debt of every victim, and at every shard's last giver.** These are the least times to find that nothing has changed, with 4,096 victims that 40 stewards owe, and 65,536 givers.

| | Victims | Givers |
|---|---|---|
| Before | 5.7 to 8.3 ms | 1.3 ms |
| A part's heading is encoded only if the part has changed | 1.9 ms | 0.9 ms |
| The two maps also note which rows were touched | Under 1 µs | Under 1 µs |

A decision that moves a shard still touches every victim. Comparing rows for equality first would have cost 1 ms in every decision. Logging whole victims, as the other large collections do, would have sent all 40 debts for each that was paid.

**An upgrade waited without end for a node whose host had died.** It waited for every silent node that might still have an index, and the state names such a node until each of its former shards changes its epoch again.
In all six tries with a paused or cut-off node, `upgrade --finalize` gave up although the pool was whole. It now waits only while one of those shards' tables lacks a replica, which repair ends.
Otherwise that index matters only if two more servers are lost. Waiting until the heirs have loaded would be stricter, but no report says when they have. This fix has a test on the model, and was not run on real processes.

**A refused node buried its reason.** It said once that it needs the new release, and then warned of a senseless frame about 50 times a second, for each link that it closed. It also asked for the map on each new link.
It now does neither. A `dump` or `restore` of the old release gives the reason too, in place of its last failure to connect.

## What held

| Tried | Seen |
|---|---|
| The leader was killed, paused, cut off or wiped about once in 2 s, during recoveries, cleaning, repair, drains, moves, `accept-loss` and `restore` | Five runs had 188 such strikes and 7.2 million operations. No answer was wrong, no process ended by itself, and no states differed. One ended with a ledger's keys waiting for a `restore` that its script lacked. |
| The same with a release drawn for each start, and a finalize in the middle | One of those runs. Only a `restore` with the old release failed, as it should. |
| Eight runs of `sync` under 31 such strikes | Each copy was right, and a write was taken within 0.2 s after it. |
| An old node that joins while the upgrade is finalized, six times | It was a member and the upgrade waited, or it stayed out. |
| An old node that is paused or cut off during the finalize and then returns, four times | It stayed out and gave no stale answer. |
| Every process forward, back and forward again, three times | No key was lost or stale. |
| Old coordinators after finalizing, with their folders or an empty one, and all three at once | Each exited and named the release to start, which then served from the same folder. |
| 0.5.0 over the bridge, also with a node that fell silent before or after the bridge was started | All 20,000 keys were kept, also through a kill of the coordinators, a server and a node. |
| The rehearsal with 200 servers and 198,000 segments, with the first two fixes | No live member was evicted. A failover with the leader took 1.2 s, and 2.9 s among 440 members. The leader took 51% of a core at the peak rate. |

The checker's model of the feed reported 10 to 18 keys in each run with a ledger. Those that we read were about fields whose time had passed, which it also reports for 0.5.0.

## Read, and not tried

- Every field of the state is recorded or follows from the map. The digests compare only committed states, so an edit that is missing would show only in the tests' comparison with the draft.
- The chart's admission policy goes by the set's count of ready pods, which can lag up to 2 s behind an eviction. Lowering `replicas` in just that time would stop a second server. Both would then drain for their grace period first.
