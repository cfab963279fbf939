# Of three coordinators, one was down and one restarted, and the store stopped

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators killed one of three, and then killed and restarted a second with its folder intact. It stayed in `asking`, and nothing was served
until the first was back. The manual promises that nothing is interrupted while a majority runs.

## The cause

It was by design. A coordinator [does not trust its folder](../../design/coordinators/coordinator-disks.md), and an entry may lie only on that folder and on the one that is down.
[An earlier entry](../../design/coordinators/coordinator-restarts.md) concluded that three cannot be helped. That is true only if coordinators are the only witnesses.

## What was considered

These were compared by reasoning, and only the last was built.

| Idea | Why not, or why |
|---|---|
| Prove that the folder is current by its inode, times and boot id | A snapshot of the volume that is rolled back has all of them. |
| Two that run pledge to each other to have no dealings with the third | It needs no pool, but it fails when two die together or all restart. |
| The leader records its progress in the pool, now and then | The entry that matters is the one since the last record. |
| The leader records each entry before it counts it | A leader that is cut off can hold the old run's acknowledgement, and record the entry after the new run has read the pool. That needs a fence. |
| The leader records each entry before it sends it | It cannot know beforehand that all will store it, so nothing could be committed without the pool. |
| The one that answers records it first | Built. Whatever a dead run answered is in the pool before its successor looks. |

## The fix

Each memory server holds a *stamp* with the latest term and entry (`coordinator/src/stamps/`). A coordinator withholds a vote or an acknowledgement until half of the servers
have a stamp that covers it, or every other coordinator has it on disk. A restarted one goes on with a bare majority if it has read more than half of the servers and one of
the logs that it has heard of reaches their stamps. It takes the stamps' term as voted in. Nothing here reads its own folder for more than a log to offer.

| What the absent one may share with the earlier run | Why it is not lost |
|---|---|
| An entry that the earlier run acknowledged | It stamped that entry first, or the third has it. |
| An entry that the earlier run committed as the leader | The absent one stamped it before it answered, or the third has it. |
| A vote, in either direction | The same, for the term. |
| Anything from an earlier run that is still alive | The new run must be at the socket where the old one served. A replacement still needs the others. That [was not enough](same-address-two-majorities.md). |

The list of servers is kept in the folder and passed on in roll calls, since it is needed before the log is applied, and by an empty folder.

The rule that withholds is a new way to stall, when a coordinator is away and the rest are cut from the pool. Going on without stamps was considered, but a reader cannot tell that it
happened. So nodes carry the swaps, as they already carried the reads of the era. A server in whose place another process answers counts as stamped, or a pool that had restarted could
not be replaced in the map while a coordinator was away.

One test failed at first because its cluster had not formed. Servers that are down and hold nothing do not count, so nothing was withheld. That is safe, since a reader needs more than half of all.

## The tests

`crates/coordinator/tests/processes/stamps.rs` restarts one with its own, an older and an empty folder while another is down, and a bare majority of three and of five.
It also has two that lack an entry and must wait, and two that must commit nothing while they are cut from the pool. The fault scenario `coordinators-cut-from-pool` has real nodes carry the stamps.
In 24 restarts under a load of writes, with the other coordinator killed before or at the same moment, every key was served after 0.3 to 0.7 s.

## What it cost, and what is left

- Each commit and vote takes one more round trip, from a follower to the pool. While the pool is out of reach it takes 15 ms more by way of a node, and 45 ms more without one.
- While a coordinator is away and neither the rest nor the nodes reach half of the servers, the map cannot change. Even `remove` then waits until that coordinator is back or replaced.
- With two servers, the restart needs both.
- If the two that run both lack the last entry that the third stamped, they wait for it, though the entry may never have been committed.
- An entry that all three stored while the pool was out of reach is stamped only later. Until then, two older folders at once would go unnoticed.
- A name that led to the wrong memory server made the right one count as stamped. That [was fixed later](misrouted-name-was-a-witness.md).
- The simulator models Raft, and runs none of this.
