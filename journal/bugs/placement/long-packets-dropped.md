# A node whose long packets were dropped got shards again and again

Date: 2027-01-07

Found by a tester of guards and network faults.

## How it showed

Every host had jumbo frames, and one node's port dropped packets over 1,500 bytes. That node joined, got shards and was evicted 13 times in 20 s, and the other
nodes' clients stood still for 70% of the time. With the fault on its link to one memory server only, it kept its shards, their requests failed for as long as the fault
lasted, and `status` said `healthy`.

## The cause

There were three.

1. A link counted as working after a handshake, a ping or an 8-byte read, all of which are short. It stalled on the first long frame, was dialled again after 1 s, and looked well again.
2. A member that misses a server is excused while the server is coming back to others. Its own regaining of the server counted too, so each new connection excused the next stall.
3. Nothing was remembered of a node's earlier lives, so any fault that shows only under work could go round for ever.

## The fix

1. Each end of a handshake follows its proof with 12 KiB of padding. A path that drops long packets now gives no link at all, which is a case that the group's rule already
   handles. That covers the links between coordinators too. Memory servers keep their version of the handshake, so a node's first frame to one is 945 short reads.
2. Only another member's regaining of a server is an excuse.
3. A node that is evicted with shards twice within 30 s must stay in the group for 5 s without a break before it gets more, and twice as long after each further eviction.
   Every coordinator keeps that record from the map's changes, so it outlasts a leader with no change to the log.

## What lost

The first design padded the first frame of a session, and needed a state for a link that is open but unproven, in the sessions and again in the links to the coordinators.
The handshake does it once for all. One long frame there would have raised the 128 bytes that a stranger may make a process buffer, so the padding is many short frames in one write.
A swap of a long range would be the cheapest long frame to a memory server, but nothing may be written before the fence word is read.

Probation after the first eviction was rejected, because a node that is killed once should get its shards back at once.

## The test

The fault scenario `long-packets-dropped` gave 12 evictions without the fix and 2 with it. `relapses.rs` in the control crate has a node that fails only while it has shards,
under one leader and under changing ones. A test of the handshake cuts each direction short.

## The cost

Each new link carries 12 KiB each way, and no further round trip. A node that was really killed twice within 30 s waits 5 s for shards. A node that has never been evicted
still gets work until its links stall, which costs its shards one stall of under 2 s.

## The wrong end was evicted

Added on 2027-01-09. The scenario once had three evictions, the first of them a healthy node's. A short copy of its first half showed that in 4 runs of 66 on two older builds, and in none of 40 on e447b085.

**A wrong guess.** We thought that the other links had not yet carried a long packet. 51fd12d1 sends 12 KiB on each of a node's links once one is cut. That left half of the runs with a link unreported, and was taken out.

**The cause.** With a stream stalled one way, the sender's later frames left as datagrams. The receiver dropped them as out of order, but counted them as signs of life, and reported nothing.
With only one link reported, the coordinators cannot tell which end is at fault. Such a datagram no longer counts.

| Build | Runs of 12 in which all four links were reported before the eviction | The last of them after the first, ms |
|---|---|---|
| Before | 5 | 10 to 369 |
| Long pings | 6 | 2 to 104 |
| **The fix** | 12 | 0 to 101 |
| Both | 12 | 0 to 19 |

Its test is `datagrams_that_overtake_a_stalled_stream_do_not_keep_its_link_alive`.
