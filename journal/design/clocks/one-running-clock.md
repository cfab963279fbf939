# `UNKNOWN` is final if one of two clocks ran

Date: 2027-01-08

## The problem

A write [could apply after `UNKNOWN`](../../bugs/clocks/witnesses-frozen-with-the-steward.md), and after a read had missed it. Each fix so far had added a correction to some clock, and nobody could say in one sentence
what was left: it took a frozen steward, frozen witnesses, and a reader that was "frozen or cut off". Two more things were wanted. Readers are about to read the tables with no message to the steward, so nothing may rest on
a frame that follows the read. And they should go on doing so while a dead steward is recovered, which a pair lease of 100 ms forbade.

## Why some clock is needed

Take a calm run. An origin sends a put, a reader gets the old value a moment before the put reaches its steward, and the put commits. A store that is of any use allows this run.

Now stop every host but the origin, clocks included, just before the read begins. Let the origin time out and say `UNKNOWN`, delay whatever else it sends, and wake the rest. They get the same messages in the same order at the same readings
of their clocks, so they do the same. The read began after `UNKNOWN` and missed the put, and the put applies.

Only the origin can tell the two runs apart. So with no clock, the put must hear from its origin once more, at a point from which no read can overlook it. That is a mark in both tables, then a round trip for the origin's "go", and then the log.
A read that meets the mark must wait for the outcome, which hangs on another node's origin, or have the put refused, which starves the writes of a hot key. We checked the argument for a loophole and found only that second choice. Neither was built.

The same argument says whose clock is needed. It must belong to the reader, or to a host that the read consults. A direct read consults only memory servers. So "the reader's or the memory servers'" is the least that can be assumed.
Linearizability has no part in this. An unanswered write may apply at any time, as far as that goes.

## The design

- A write is *stamped* with a reading of the steward's clock that its origin echoed at least 1 s before the write's deadline.
- The steward's *cutoff* trails its clock. It logs no write with an earlier stamp, and holds the key of one that is logged already.
- Every frame asks for a *lease*. The steward notes when it came, and grants it when the cutoff has reached that time. It lasts 800 ms from the asking, which is 1 s less drift.

Suppose that a write has ended before a read begins, and the read's lease holds. Then the echo left its origin before the ask left the reader, so the steward's clock was read for the stamp before the ask came. The stamp is thus below the cutoff.
The steward's clock only put two events in order. If the reader's clock stood still, a server's shows that the lease is over.

There are two leases. The one for tables also waits until those writes are published. The one for answers does not, since the steward holds the key itself. So a stuck write sends a steward's readers to the steward, and costs no other key.

### Moves and recoveries

A lease is for a steward, whatever its shards. A shard arrives with all its logged writes published, so the heir's running lease may cover it at once, and no lookup waits.

The danger is the other way round. The heir gets a write while a reader still goes by the giver, whose leases know nothing of it. Our first design had three rules for that: no grants after proposing a move, a map version in each grant, and a proof that the
giver is not evicted. The first would have stopped all of a steward's leases for one stuck proposal. One rule replaces them: **a heir logs no write that was stamped before its barriers passed.** From then on no read by the old map counts, which
linearizability needs anyway. So any such read came before the write's last second began. The writes that waited at the heir are sent back once.

### The numbers

| Constant | Value | Why |
|---|---|---|
| `FINAL_AFTER` | 1 s | It leaves 800 ms of a request's 1.8 s in which to send a write again, and a failover takes 500 to 630 ms. |
| `READ_LEASE` | 800 ms | Four fifths of that. |
| `SHORT_LAG` | 150 ms | A quiet origin's echo is up to 100 ms old. A busy reader thus has about 640 ms left when its steward dies. That is worked out, and was not measured. |
| `LONG_LAG` | 500 ms | The most with which a quiet reader's lease does not lapse. It applies for 2 s after a write has waited for longer than the short lag. |
| `ASK_EVERY` | 100 ms | Quiet links had a ping every 200 ms. Busy ones get no frame more, and each head grows by 16 bytes. |

The price is that a write needs 1.1 s and not 500 ms, since it cannot end as unknown before the leases that were given have run out. No choice avoids that: a lease that outlasts a failover means a write that does too.
A write can wait at its origin for 950 ms, or 1.2 s under the long lag, where it had up to 1.6 s, and a bulk write yields for 280 ms where it had 520.

## What failed, and wrong guesses

| Try | What happened |
|---|---|
| A stamp that is fixed when the write is sent | A write that queued at its steward was sent back at 150 ms and again at 650, and was then too late. On links of 4 MB/s, 13 of 24 seeds refused an update, and so did seed 0, which had not. Now the steward dates a waiting write anew from each later echo. |
| Send no write with under 1 s left | Writes that reached their nodes 820 ms late were refused, 32 in two runs. The steward's dating alone is safe, so they are now sent with 600 ms left. That left 3, which met the short lag. |
| An origin whose queue is old says so in its frames | It changed nothing, and was taken out. Those 3 had not queued: their callers were held up for nearly 1 s. No write with under 850 ms left can be logged while leases have 640 ms left, so that test now counts only the refusals of writes that had their 1.1 s. |
| The reader checks its lease before it asks a steward | That costs a new or woken node a round trip, and its sabotage test could not fail. The frame carries the reader's clock, so the steward makes the check, and raises its cutoff at once if the lease has lapsed. |
| Make all writes overdue when no server has answered for 5 ms | With the pool 3 ms away that was always so. 4,651 writes were sent back in two runs, and 39 refused. It now takes 100 ms. |
| Any peer's wall clock bounds expiry | A quiet peer's bound is 20 ms loose. 87 of 4,022 keys went to their steward, over the test's limit of 80. Only stewards show that time now. |
| "The correction for missed time can go" | It cannot. A steward that was frozen must learn so for its wall clock, or it serves expired keys, and its own clients have no other clock than a server's. |
| "The guards for old servers and restarted coordinators can go" | With servers that show no clock, only they make `UNKNOWN` final for a frozen steward's own clients. That was final before, so they stay. |

## What went

The queues of untimed requests became one condition in the queue for proofs. Gone are the peers' assumed clock, the quarantine of 1.8 s after a freeze, the cap of a pair lease by its giver's, the wait for pair leases before a node departs,
the list of servers with no clock, and one of an origin's three margins for sending again. The node is no smaller for it, since the cutoff and the notes of asks take as many lines.

Reading the old code also showed two gaps inside the new assumption: a copy was vouched for, and a key was read past a write in the untimed queue, with no server's clock. Both are closed by that one condition. Neither was reproduced.

## The tests

`frozen.rs` has both sides of the line. `UNKNOWN` is final at a running node whoever else was frozen, also if it was cut off or the shard moves, and at frozen nodes while the servers run. It is not final when the reader and the servers are all frozen.

A write under 1 s is now mostly refused at once, so the old scripts would have tested nothing. Hurried writes got 800 ms more, and the freezes and holds that must outlast them got as much.

## What an independent check found

**A freeze that is noticed late made a stamp too fresh.** An origin put all the time that it had missed on a write's deadline. Its frames from between the freeze and the noticing lacked that time, so they seemed to be over 1 s
before the deadline when they were not. With a freeze of 400 ms, a write with 650 ms left got a stamp that was 50 ms old, and so could outlast its `UNKNOWN`. A step in a write's last second is now left out of its deadline.
This was found by reading, and has a unit test in `missed_time.rs`.

**A node that was frozen with the whole pool served expired keys.** No boot clock that it could reach had run. Its wall clock was right again as it woke, but it took that leap for a wrong clock, since its last grants said otherwise.
All wall clocks agreed, so no assumption excused that. A frozen host is promised to answer nothing stale.

| Try | Outcome |
|---|---|
| A reader leaves a key to its steward if it has expired by the leapt clock. | That mends readers only. A steward must not believe a lone leap, or it would delete keys early, so its own clients still got expired keys. |
| Name it as a limit of the second assumption. | That would have weakened a promise of 0.3.0. |
| **A leap ends the node's lease.** | Chosen. Fresh grants then say whether the leap was right. It serves readers and stewards, and costs one round trip to the coordinators for each step of over 25 ms. |

The simulator's wall clocks always leap after a freeze, so this rule would hide all others about freezes. The scripts with a freeze therefore run without it, but for the two that test it.
If the wall clock stands still too, nothing can show the time. That is the far side of the line: the wall clocks then disagree, and keys expire late.
