# Calling a key expired before it is deleted

Date: 2027-01-10

## The problem

Daily caps all expire at midnight. A lookup that found an expired record waited until its steward had logged the delete, because only that kept a node with a slower clock from bringing the key back.
With 3 million such keys and a quarter of the lookups asking for them, 63% of auctions missed their 10 ms, for 10 s. Half the cores were idle meanwhile: the lookups stood in line behind 300,000 deletes a second.

To call a key expired with no delete, two things must hold, whatever any clock does.

1. No reader will find it alive later.
2. No write will. That includes a `PERSIST` that was judged just in time, is in the log, and is not published yet.

## The options

| Option | Verdict |
|---|---|
| The reader's own clock, with a margin | Wrong for any skew above the margin. It is the simulator's sabotage `OnlyFinalTime`. |
| Deletes that lookups wait for go first | Each such lookup still costs a write, and takes as long as one. Not built. |
| Each steward posts a logged time beside its watermark | A reader reads watermarks only for fresh slots, so a slow one would not learn of the time. Every lookup of a key that expires would have to read it, or trust a lease. It also needs an entry in the log, and a rule for heirs. Not built. |
| The same in the heads of frames, under the read lease | It rests on boot clocks, which expiry did not. Not built. |
| **One time in the map** | Chosen |

[An earlier entry](expiry-timers.md) ruled the last out, since it "needs a stream of commits, and must lag by the 2 s in which a write can still extend a life". Both were wrong.
It needs commits only while deletes lag. And it need not wait out the longest that a write may take, if stewards say when they are done.

The map already had a time that has *passed*, for a steward with no room to log a delete. Every node judges by at least that time, heirs have it for nothing, and it is [forgotten again](../../bugs/clocks/clock-step-outlives-its-fix.md).

## The rule

1. A steward raises the time if more timers are due than it can take up in 5 ms, or a lookup comes for a key that expired that long ago. The second covers keys with no timer, as after a move.
2. Each steward confirms once it has published all that it logged before it knew.
3. The time is *final* once every member has it and every steward has confirmed or lost its shards. An evicted one loses them only after its tail is replayed.
4. A lookup goes by the time that was final when it began. It answers "absent", or a hash without its expired fields. What has expired since is left to the steward, as before.

Deletes go on at their own pace, and nobody waits for them. The feed has its `expire` line only then.

The barrier alone looked like enough for step 2, since a member confirms it only when its verbs are answered. But a change whose append is answered has yet to be swapped in.
To hold the barrier for that would have made the reuse of memory wait for a log, which may itself wait for memory.

Two things had to change in forgetting, now that a reader acts on the time and no longer only doubts by it. It takes a barrier too, before which no steward stores a key with such a time. And a lookup during which it was forgotten leaves every key that expires to its steward.
Without either, a key that was stored after the correction of a wrong clock is absent for a reader with the older map.

A raise ends keys in all shards, where a wrong clock used to end only its own steward's. So a steward proposes only a time that most members' clocks have reached, by what their frames show.
Nor does it propose one [soon after a step](../../measurements/breaking-expiry-and-tables.md) of its clock.

## The model

[tools/model](../../../tools/model/src/expiry.rs) has one key, two readers and a steward that may be evicted at any step. Each reading of a clock may show that the time has come or not, which covers every skew and step.
With two puts and two raises it has 845,000 states. No key comes back, and none expires unless some clock has shown its time. Each of its eight rules gives a wrong answer when it is left out.

Its first version let two lookups overlap, and had not ended after 200 s. Lookups that overlap may give either answer, so one at a time loses nothing.

## Results

The case above ran three times, on 8 cores of a very busy host and with a development build.

| Auctions that failed before the expiry | In the 6 s after it | Lookups that went to a steward |
|---|---|---|
| 0.4% | 1.1% | 1,679 |
| 1.2% | 0.4% | 804 |
| 0.0% | 0.8% | 1,499 |

In each run one second of 20 had over 2% of failures.

The simulator's scripts are in `tools/sim/tests/simulate/expiry.rs`. With the reader's own clock, the first run with skewed clocks brings ten keys back.
Without step 2, no history had shown a wrong answer after 45 s of runs, since a `PERSIST` must fall into a few milliseconds. So the simulator also checks after each turn that no steward has an unpublished change from before the final time. That fails in the fifth run.

A test of the bridge's snapshots found one more gap. A pool that is upgraded with a time in its map has dead stewards whose tails are not replayed, so those count as unconfirmed.

## What is left

- Lookups between the instant of expiry and the final time still wait for a delete. That is two or three commits.
- A member that is paused or dead holds the time up until it is evicted, and a steward until its shards are dealt out. So does a loss of the coordinators' majority. Lookups then wait for deletes, as before.
- A scan, and a lookup that the reader leaves to the steward for another reason, still wait for the delete.
