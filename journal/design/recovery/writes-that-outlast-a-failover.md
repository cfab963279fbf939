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

## On a slow disk

A failover is a chain of entries, and one that leaves just before the next link costs a whole sync. Entries waited an eighth of a sync, which we think a busy recoverer missed at times.
They now wait up to half a sync while a link is coming, and not at all once it is there. With syncs of 200 ms the probe stalled for 1.67, 1.73 and 1.89 s with no `UNKNOWN`, where it had taken 1.79, 1.88 and 2.05 s.

## The seeds of that check

| Seeds | What became of them |
|---|---|
| 300491, 300542, 300593 | The check was wrong. It wanted every key served under cuts, of shards that awaited `accept-loss`. |
| 400334 | It still fails: a refusal, with a rack lost and another server up to 536 ms late. |
| 100833, 300459, 400386, 400553 | They pass, but their traces have changed, and no cause was found. That includes the drain that never ended. |

Of 3,600 new seeds, three failed by that wrong check. Seed 800199 with `--campaigns` showed a key 0.70 s past its expiry, after a node's wall clock had stepped ahead by 0.74 s. The simulator allows 0.6 s, and it is not fixed.
