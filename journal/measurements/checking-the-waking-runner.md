# Is the fault runner as strict now that it keeps its cores awake?

Date: 2027-01-09

A model that had written neither commit checked d2f95859, which spins on each core at idle priority, and b60836c4, which measures `short_ms` and `stale_ms` by the clock.
No scenario, limit or seed changed. The new runner caught a sabotaged store in 6 runs of 6, and the old one in 3 of 4.
**But on a busy host the limit on `short_ms` is weaker than it was.**

The runs used `--excuse-pauses` on 8 cores of a busy machine. They are too few to give rates.

## Sabotaged stores

In `repair`, the leader waited 1.3 s before each of the two repairs. In `sharer`, a steward held its writes for 40 ms when a member left the map.
Neither scenario was run without its sabotage.

| Figure and limit | Runner | Measured, ms | Without the host's pauses, ms | Caught |
|---|---|---|---|---|
| `short_ms`, 2,000 | Old | 4,750, 4,750 | The same | 2 of 2 |
| | New | 4,321, 3,797, 4,083 | 2,099, 2,550, 2,906 | 3 of 3 |
| `down.longest_hot_write_ms`, 20 | Old | 60, 71 | 8, 24 | 1 of 2 |
| | New | 50, 44, 46 | 33, 42, 43 | 3 of 3 |

The host withheld 12 to 16 s of a run under the old runner, and 1.7 to 6.0 s under the new one. So there is less to excuse.

## Where it is weaker

- **Short pauses now come off `short_ms`.** A pause of any one core counts, though a repair that waits for a timer loses nothing by it.
  That took off 29 to 51%. At the worst of these rates, a shortage of 4 s would pass. `heavy-repair` limits the same figure.
- **A timed run no longer pays for waking a core.** A store that sleeps too often will look better than on an idle machine. This was not tried.
- **The store spins less.** Its event loops stop spinning for a while after a slow yield, and a yield can now go to the runner's thread.
  In calm runs, all processes together yielded 37,000 and 54,000 times, against 95,000 and 65,000. So spinning is still tested.
  A small model of the loop had suggested that it would stop altogether.

## Where it is as strict, or stricter

- The old runner counted 250 ms for a poll, however long it took. After one pause of 100 ms it excused any `short_ms`. The new one does neither.
- `overload-and-losses` still requires that one poll sees a stale shard, and requirements are never discounted. It passed once under each runner, with a `stale_ms` of 1,250 (old) and 5,281 (new).
- The spinning does not count as other programs' work: `host.others_share` was 0 in all six runs above.
  By the code, a wait behind a spinning thread counts as a pause only in that share.
- The threads end with the runner. After SIGKILL, neither it nor its children ran on.
- A calm, timed run passed on 2 cores without root. The test command was not run there. Only two of its tests spin, since the other scenarios use `--ignore-timing`.

With the kernel's autogroups, idle priority holds only among the programs of one terminal. In the model, a busy program outside that group kept 26% of its core, and one inside it 96% or more.

## What to change

Limit `short_ms` as measured too, at about 3,000 in `repair`, so that the discount has a bound. Or bound the time of a repair in the simulator, where no host interferes. Neither was tried.

## A second check: the real-time watch

Another model, which had written neither commit, checked 1b565c1e (a real-time watch on each core) and 369089d5 (the spinning thread yields).
The new runner caught a sabotaged store in 15 runs of 15. **But the unchanged store fails `sharer` in some runs, under every runner.** The cause was not traced.

Three runners drove the store of 369089d5 with `--excuse-pauses`, four runs at once on 8 cores each. Real-time priority was allowed.
In six batches of 62 to 83 s, the 32 cores waited 193, 114, 3, 48, 39 and 18 s for the host, mostly under the oldest runner.
Each cell has the runs that failed, and the figure before any discount.

| Scenario and limit | Sabotage | 48db82b9 | 78cb8e86, before both | 369089d5 |
|---|---|---|---|---|
| `repair`: `short_ms`, 2,000 | Switched off | 0 of 3; 1,000 to 1,500 | | 0 of 3; 1,075 to 1,328 |
| | Each repair waits 700 ms | 3 of 3; 2,250 to 3,000 | 3 of 3; 2,608 to 2,817 | 3 of 3; 2,387 to 2,843 |
| `sharer`: longest write, 20 ms | None | 4 of 12; 10 to 46 | 2 of 12; 8 to 28 | 2 of 12; 8 to 29 |
| | Switched off | 0 of 3; 10 to 18 | | 2 of 3; 10 to 32 |
| | Writes wait 25 ms | 5 of 6; 24 to 39 | 6 of 6; 24 to 35 | 6 of 6; 25 to 32 |
| `silent-owner`: `after.late_share`, 0.01 | Switched off | 0 of 3; 0 to 0.13 | | 0 of 3; 0 |
| | Nodes stall 25 ms twice a second | 3 of 3; 0.07 to 0.11 | 3 of 3; 0.03 to 0.08 | 6 of 6; 0.04 to 0.08 |

In three sabotaged runs of `sharer` and of `silent-owner` for each runner, 12 threads of the store read `/dev/urandom` during each stall. None was excused.
A first sabotage of `silent-owner`, a stall after the node resumed, changed no figure that was printed, and is not counted.
Under the new runner, one control of `repair` needed an excuse for `drain.auction_p99_ms`.

`overload` passed all nine runs. These are its `host.withheld_ms`, each with the kernel's stolen time on the 8 cores in brackets:

| 48db82b9 | 78cb8e86 | 369089d5 |
|---|---|---|
| 6,664 (22,820), 1,687 (3,780), 55 (10) | 761 (1,390), 134 (90), 65 (0) | 193 (340), 114 (20), 67 (0) |

So every runner reports some pauses that the kernel does not confirm, here under 100 ms in a run.

### Where the real-time watch is weaker

These come from reading the code. No run showed a wrong excuse, but the host stole at most 1.5 s from a run of the new runner.

- **Stolen time bounds the sum, and not each pause.** It is pooled over all cores and the whole run, and thefts too short to be seen stay as credit.
  The kernel was built with `PREEMPT_NONE`, so a long system call of the store can keep the real-time thread queued. On a busy host, that counts as a pause.
  Reading each core's stolen time around each delay would be tighter, but the counter has steps of 10 ms.
- **One pause can count twice.** Each watch dates a pause back from its own waking. If the ordinary thread then waits in the queue, the two spans differ, and both count.
- **It can only excuse more.** Its pauses are added to the others. On the unchanged store in `sharer`, `host.withheld_ms` rose from 62% to 73% of the stolen time.

Neither the store's work outside the kernel nor the spinning thread can keep a real-time thread queued.
