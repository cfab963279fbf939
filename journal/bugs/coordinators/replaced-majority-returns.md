# Two replaced coordinators came back and led a second cluster

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators paused two hosts of three, replaced their coordinators as the manual says, later replaced the third, and let the
old hosts go on. The two old coordinators elected a leader and admitted their nodes, on the same pool. All 400 writes that those nodes
acknowledged were absent on the current node, and up to 112 of 800 reads were stale.

## The cause

A replacement was known only to the coordinators that had met the successor, and only in memory. That is enough against a minority, which needs
one of those witnesses. A majority needs nobody, and to it a replacement looks like an outage of the rest. Nothing kept an operator from replacing one.

## What was considered

These were compared by reasoning, and only the last two were built.

| Idea | Why not, or why |
|---|---|
| Put the membership in the log | The old majority has its own copy of the log, without that entry. And a replacement is often what lets the log go on: one of three is gone, and a second waits for it after a restart. |
| Raise all fence words, and skip ahead in incarnations | It stops the old nodes' writes. It does not stop a steward that holds the old majority's lease, and cannot reach the pool, from answering out of its cache. |
| Mark Raft's term in the pool | The old majority raises its term by itself. |
| Count each start of a coordinator, and mark that | A replaced one in a restart loop would count past its successors, and shut them out. |
| Fence the pool, and then allow any replacement | A majority that is only cut from the survivor goes on committing. The survivor's map lacks those segments, so acknowledged writes are lost however well the pool is fenced afterwards. The survivor cannot tell that case from two dead hosts. |
| Refuse, unless the operator vouches | Built. |
| An era in the pool, for when the operator is wrong | Built. |

## The fix

**Replacing a majority is refused.** `replace` first asks, and changes nothing unless a majority that has the log answers. Names need no
`replace`, so each coordinator also stores the socket at which each other one last served. While a majority has both a new socket and an empty
folder, those stay in `asking` and say why. The way out is to restart a survivor with `--vouch`. Two folders that are lost in place still need no flag,
since a process that binds the same socket shows that the old one is gone.

**The pool shuts out the replaced** (`era.rs`). A coordinator with a new folder or socket raises the era, and all mark it in a spare word of each memory
server, by compare-and-swap. A coordinator gives nodes no lease and no map unless, within 3 s, all the others have confirmed it or half of the servers have shown
no later era. One that sees a later era also stops proposing and probing. Newcomers that are a majority mark more than half and then wait 3.5 s. The era is passed
only to processes that count, and is raised only after the pool has been asked, so a replaced group cannot catch up with it.

The first test of the refusal failed: a new, empty coordinator that had not yet heard of the cluster took itself for a founder, and so for a witness.
It now needs that word from all the others.

At first, newcomers proposed nothing until they had marked the pool. If the servers had new addresses too, as after renumbering a network, they could then never
be told where the pool was. They now only keep from the nodes, which is enough: every majority of leases includes one of them.

A second tester broke the first version in two ways. Any one server was enough for either side, so an old majority that was cut off together with one server of
three answered over 120 of 400 reads stale. The two sides now need sets of servers that must meet: half for going on, which lets a pool of two lose one, and more than half
for taking over. Having newcomers mark every server was the other choice, but one dead server would then stop a cluster whose coordinators had only changed addresses.
A server that is down and empty is left out of the half, or servers that died and were repaired one by one would use it up. Leaving it out for newcomers too failed
a test: once they had marked a server down that held no segments, they took over without it.

And with the coordinators cut from the pool, which nodes do not notice, the death of one follower stopped the store. A coordinator whose assurance is over 1 s old now asks
four nodes at a time to read the era for it. It dates their answers by its own clock, from when it asked.

Three leads from the same tester were closed with it. Empty coordinators that have heard of a cluster store its id, and never lower their floor to an empty log.
`status` drops the old process's phase when the address changes. One that was down [learns of a move](replace-not-agreed.md).

## The tests

`crates/coordinator/tests/processes/majority.rs` has the refusal by command and by list, and an old majority that wakes, is cut from the pool, or restarts
with `--vouch`, each after the last witness has been replaced too. `disks::empty_folders_that_have_heard_of_a_cluster_create_no_other` has the first lead.
`majority.rs` also has newcomers that can mark only half of the pool, and a node that reads the era for a coordinator. That node is a stand-in, and the real node's part was checked only
with the tester's script.

## What it cost, and what is left

- Losing a majority's hosts now takes a restart with `--vouch`, and 3.5 s more.
- While a coordinator is away, the rest grant leases only if they or the nodes reach half of the servers. With one coordinator and most of the pool
  away, cached reads stop after 3 s. That is exactly what a replaced majority sees, so it cannot be helped.
- Each coordinator dials each server every 2 s, and every 200 ms while another is away.
- A folder from before a replacement, with no newer one beside it, is refused by the pool even with `--vouch`.
- Vouching wrongly can still do harm: what a running majority committed without the survivor is lost. So it is if a majority is started elsewhere from older copies of
  its folders, which needs no flag because it looks like a move. Both were [closed later](takeover-with-a-stale-log.md). Removing a server that in fact still runs beside the old majority undoes the guard.
- The 3 s are measured on the coordinator's clock. If that stood still with the host, it acts until its next visit to the pool.
- The simulator models Raft, and runs none of this.
