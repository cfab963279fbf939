# Writes that outlast a failover

Date: 2027-01-08

A write whose steward dies has 1.8 s from its call to learn its fate. [A check](../../measurements/breaking-the-new-protocol.md) found two cases in which that was too little.
The real runs here had three cores, shared with builds.

## Under overload

The time goes to the write's wait at the steward, 0.5 s of eviction, and the recovery. `overload-and-double-failure` gave `UNKNOWN` in five of eight runs.

| Change | `UNKNOWN` in each real run |
|---|---|
| A result that is known is given when the write's time is up. The tail is read in pieces of 1 MiB, with the other replica's end beside the last. | 0, 253, 0, 3 |
| Also, a long copy is replayed from memory, and origins refuse their oldest writes. | 0, 177, 17, 0 |
| In place of the origins, a steward that has begun to refuse keeps its line to 100 ms. | Five runs of 0 to 16, with a log line for every fourth write. Then 233 in one of six, and none in five on a quieter host. |

The first is safe because the write is final by then, whether it is called unknown or not. Replaying from memory cut the origins' wait for the replies from about 100 ms to between 10 and 40.

**The wrong guess** was that writes grow old before they are sent. A count showed that nearly all left with over 1.6 s, and that stewards held some for 1.4 s.
A write waited for its key's last change, which had waited for the log, and then waited for the log itself. Writes held for 0.6 s or more fell from about 16% to 1%.
The origins' rule was taken out before it was committed.

The least time to spare was 20 to 450 ms in the real runs that measured it, so a starved host can still use it up. Reading the tail while the lease runs out would gain about 150 ms more, and was not built.

### Then they aged at their origins

The scenario later gave 462 `UNKNOWN` in CI. We [suspected](../../measurements/breaking-the-bypass.md) the raising of floor words before a report, but a timeline of three runs showed that it took 2 to 18 ms.
The tail was decided 0.73 to 0.98 s after the kill. The writes in danger had left their origins with only 0.8 to 1.5 s, so with the stewards' lines short, the wrong guess had become right.
An origin judges its queue only when a write arrives, so a burst is admitted whole and then waits.

| Change | `UNKNOWN` in each real run, beside a run of CI |
|---|---|
| None | 43, 0, 0, 0, 133, 138, 119 |
| Stewards also shed the old writes of queues that have a turn | 12, 1 |
| In place of that, for 1 s after a steward's refusal, an origin refuses a store that has waited 100 ms | 0, 0, 0, at the same time as the 138 and 119 |

Those three runs had 13 to 154 ms to spare, and ended 0.65M to 0.93M operations against 0.96M and 1.06M. So the rule may cost throughput in an overload, which was not timed on a quiet host.
Some writes still left late, so a refusal by the origin's own queue now begins that second too. That part was not measured alone.

**It is not cured.** With both parts, CI gave 2, and three runs on a shared host gave 2, 27 and 0. Three beside them, with the stewards' further shedding too, gave none.
Writes still leave with 1.2 s, probably when nothing was refused in the second before. Taking the pool's standing queue as a sign too (10265504) gave 418, 0, 0, 97, 43 and 2 beside the simulator's tests, and was taken out.
We have not shown whether those writes wait for admission or in the backlog. That is the next thing to measure.

We thought of marking this limit as known to be missed, so that CI would pass over it. That would have loosened the test and hidden the cause, so the limit stands.

### They were bulk writes

We then recorded, for every write, its age when the node took it, when it was sent and when it was answered. It showed three things that we had missed.

- The late writes waited up to 1 s for admission. A pipeline of 100 puts counts as a bulk job, and the origin's rule covered only live writes.
- A write that the rule refused still took its place in a round. With a long line, every write was then too old by its turn. On starved cores with the least rounds, 7,500 updates a second were left of 55,000.
- Each of the coordinators' commits waits for its stamps in the pool, and so for the servers' queues. The two entries of an eviction took 45 to 185 ms, before any steward made way for the recovery.

| Change, with all those above it | Least time that a write in doubt had left at the eviction | From the decision to evict until origins knew |
|---|---|---|
| The likely recoverer reads the tail while the lease runs out. | 96 ms | 357 ms |
| The rule covers bulk writes, and stewards shed in every stage. | 626, 828 ms | 470, 276 ms |
| Stewards quarter their windows after 150 ms of a steward's silence. | 860, 901 ms | 248, 307 ms |

The last two runs had 630 and 640 ms to spare. Reading the tail took 120 to 200 ms before, about 100 ms with the first change, and 55 ms with the last, which is four or five round trips.
The copy now takes the longest, 90 to 180 ms for 1.2 to 2.2 MB at 20 MB/s.

Reading ahead keeps only bytes below a footer's end, which never change. Footers are read again after the fence. We tried to make that a rule with a sabotage test, but 2,000 seeds found no wrong answer without it, since the reader looks past any footer for batches.

Shedding in every stage refused a write 2.3 s after a server's restart, at a fifth of the links' capacity. So it now needs the line for the log to be long at that moment.

## On a slow disk

A failover is a chain of entries, and one that leaves just before the next link costs a whole sync. Entries waited an eighth of a sync, which we think a busy recoverer missed at times.
They now wait up to half a sync while a link is coming, and not at all once it is there. With syncs of 200 ms the probe stalled for 1.67, 1.73 and 1.89 s with no `UNKNOWN`, where it had taken 1.79, 1.88 and 2.05 s.

A failover still waits for four syncs: the decision to evict, the eviction, the tail, and the dealing of shards. We weighed four ways to drop one, and built none.

| Way | Why not |
|---|---|
| Coordinators promise in memory to grant no more, and one entry evicts. | One that restarts before the commit forgets its promise, and may grant a lease that outlasts the eviction. |
| One entry evicts, and the tail is decided only once the lease has run out. | It looks safe and would save a sync. But barriers, bequests and bare nodes take a node that has left the map to hold no lease, and each needs a new argument. |
| A new leader proposes the eviction before its first entry commits. | That entry's sync has begun before the lease runs out, so nothing is gained. |
| The tail is replayed before it is decided. | That is safe only if both replicas show the same end, and so not when a server has died too. |

## Two rare failures

Two of the simulator's tests failed in a few seeds beyond those that they run. Any change shifts the traces, so either could have failed CI.

| Test | Failed before | Failed after |
|---|---|---|
| `a_double_failure_in_an_overload_gives_no_unknown` | 5 of the first 92 seeds | 0 of 128 |
| `a_failover_waits_for_no_sync_that_it_can_do_without` | 2 of 600 | 0 of 1,500 |

**In the first,** every `UNKNOWN` was a read that travels as a write. Such reads and deletes share the lookups' line, which is held back while the pool's links are congested.
The three that we traced left their origins after about 1 s, just before their steward died. The rule for old writes covered only those that store.
Now, in an overload, one that has waited 250 ms for its start is refused. Sending such a read again to the heir would spare it the refusal, but would not help a delete.

**In the second,** the failover was on time. The lost server had left a live steward without a usable segment, so its writes waited for the map.
Meanwhile the rebuild of a lost table froze their shard, and they waited for two more syncs.
Now that freeze waits for the writes that were 250 ms old when it could have begun. Their deadlines bound the wait, and there is none if the old tables cannot take them.
The cost is that such a shard has one table for a little longer.

With values of up to 4 KB in the script's segments of 16 KiB, one of 48 seeds still fails. Its steward seems to have run out of segments, and a new one takes two entries.

## The seeds of that check

| Seeds | What became of them |
|---|---|
| 300491, 300542, 300593 | The check was wrong. It wanted every key served under cuts, of shards that awaited `accept-loss`. |
| 400334 | It still fails: a refusal, with a rack lost and another server up to 536 ms late. |
| 100833, 300459, 400386, 400553 | They pass, but their traces have changed, and no cause was found. That includes the drain that never ended. |

Of 3,600 new seeds, three failed by that wrong check. Seed 800199 with `--campaigns` showed a key 0.70 s past its expiry, after a node's wall clock had stepped ahead by 0.74 s. The simulator allows 0.6 s, and it is not fixed.
