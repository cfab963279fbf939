# Cleaning round a slow steward

Date: 2027-01-10

## The problem

On [75 machines](../../measurements/second-run-with-credit.md) cleaning came in bursts, and after a node and a server were killed no put was stored for 8 s.
We had blamed a lowest mark that frees victims. There is none: each victim is freed by itself. The status samples, taken apart by steward, show what happened.

| Seconds after the kill | Victims freed | Thousands of records moved by one steward | By the other 38 | Thousands of pages that the one walked |
|---|---|---|---|---|
| 6 to 8 | 40 | 3.8 | 143 | 4.8 |
| 8 to 10 | 0 | 1.0 | 15 | 0 |
| 10 to 12 | 0 | 9.7 | 0 | 3.4 |
| 12 to 14 | 0 | 7.1 | 0 | 2.3 |
| 14 to 16 | 217 | 10.3 | 1,598 | 1.8 |

That steward's host was crowded, and its round trips took 50 to 290 ms. It had just been dealt 607 more shards. Four things then worked together.

1. **Its walk waited for its relocations.** It took the next page only when it had begun to move all that the last one had. A pass can be cut short only once all is counted, so it reported nothing until it had moved everything.
2. **`Tight` made stewards walk.** Each survey in a shortage had to be exact, which takes a walk once any shard has left. Shards were moving all the time.
3. **The leader knew a laggard only by its own segments.** Half of the shards had moved, so it had a few records in most others. Those victims used up the queue's bound, and no more were queued.
4. **Too little was free.** The head start was the largest of its parts, and took a failover for one second. Victims were first freed again 2 to 4 s after the kill.

## Reproducing it

| Rig | Result |
|---|---|
| The simulator: ten stewards, the crowded network, one 150 ms late | With a pool about 70% live and a fortieth of it overwritten each second, there was no room for 28 s with or without the slow steward. In a roomier pool that steward soon had no shards, so it showed nothing. A run took a minute. |
| The simulator: one steward with a narrow port | Writes ended as `UNKNOWN` before cleaning began. |
| Five real nodes, round trips of 8 ms | Bursts, but no long stop. No steward was slow. |
| **The coordinators' model** | 13 to 14 s without room after the kill |
| **One steward's cleaner alone, with a log that has no room** | It never reports the victims in which it has nothing. |

The model (`control/tests/cluster/distant.rs`) has 20 stewards and 24 servers. It is 57% live, and a seventieth is overwritten each second, as 3M puts would do to that run's pool.
A pass waits 200 ms, or 1.5 s if its steward has a new shard. A third of the shards move, and then one steward can do only an eighth of its share. A node and a server die 15 s later.

## What changed

| Change | Seconds without room in the 15 s before the kill | In the 20 s after | Relocations for a put |
|---|---|---|---|
| None of the four below, two seeds | 0.6, 0.7 | 13.4, 14.0 | 0.78 |
| All four | 0 | 0.31, 0.20 | 0.98, 1.04 |
| Without: a laggard's bytes count 16 times in the choice of victims | 0 | 9.8 | 1.09 |
| Without: the head start is the sum of its parts, with 3 s for a failover | 0.76 | 0.14 | 0.67 |
| Without: a pass empties its lightest victims first | 0 | 0.38 | 1.03 |
| Without: overdue victims are parked | 0 | 0.25 | 0.89 |
| **All, and the two further ones** | 0 | 0, 0 | 1.01, 1.02 |
| That, with no slow steward | 0 | 0, 0 | 0.79, 0.80 |
| None, with no slow steward | 0.48, 0.44 | 0.03, 0.07 | 0.68, 0.67 |

The rows without one change are of one seed. The choice of victims is nearly all of the gain after the kill, and the head start all of it before. Parking and the order of a pass show little in this model.
Parking tells repair which victims will not go soon, and without the order a laggard's own segments would stand before all others.

A trace of the second row led to the two further changes.

- **Twins took three quarters of the free room in a second.** The queue's bound is half of that room, so cleaning then ran at its limit and never won it back. Twins now leave the queue's part too.
- **Laggards were forgotten whenever most stewards were overdue,** which short passes on long links make common. A steward now lags only if it has owed a victim twice as long as most have.

The model has no walks, so it shows neither of these changes to the steward:

- A walk only fills the inventory, and relocations come from there. That also reads neighbours together, where a walk found each record in another victim.
- The leader asks for an exact survey only when it may have to call the pool full, and calls it full by no other.

We did not build segments that groups of shards own. A shard that moves would take its segments along, but old mixed ones would remain, and their open segments [cost too much](../log/victim-queue.md#the-options).

## What failed

- **A head start with no bound but the garbage.** In tiny, nearly empty pools it came to half of the pool. Three simulated scripts then no longer reached the rare paths that they are for. It is now at most a quarter, unless the repair needs more.
- **A pass that could be cut as soon as it had counted.** A slow steward with too little memory for its lists would then walk, be cut and walk again, and move nothing. We found that by reading. A walk now gets half of a pass's time, and relocations at least as long as the walk took.
- **Laggards' victims with no twin.** The lightest go first, so a laggard may never get to a heavy one. In the model 6 to 16 segments were still short of a replica after 20 s. Parked victims now get twins.

## Repair on long links

Each twin had one read of 64 KiB under way, and a copier has two twins while room is scarce. At 16 ms that is 8 MB/s, and copiers on the 75 machines made 5 to 9.
A read now has 64 KiB for each millisecond of the shortest round trip, within the copier's window and 1 MiB. Nothing changes under 2 ms.

| Three simulated nodes, 10 ms away, in the second after a server's restart | Before | After |
|---|---|---|
| MB copied in a pool with room | 22 | 49 |
| In one with little | 12 | 32 |

That second includes noticing the restart and the windows' start. A trace showed about 55 MB/s for each copier after that, with its window half used. **So it is still not bound by links of 10 Gbit/s,** since a twin waits for each read.

### On crowded cores

With four runs of the scenario `repair` at once on eight cores of a very busy host, it is short of a replica for about its limit of 2 s. One run at a time there took 0.9 to 1.1 s. Neither of two trials was a clear gain, so neither is in the product.

| Trial | Seconds in three runs |
|---|---|
| None | 1.6, 2.0, 2.2 |
| Reads go by the usual round trip, and not the shortest | 1.6, 1.8, 2.9 |
| A copier is assured three times as much | 1.2, 1.2, 2.1 |
| Both | 1.6, 1.6, 1.8 |

## Tiny values on long links

Two real stewards took 75,000 puts a second each, which is their share of 3M, for 12 s. Values had 40 bytes, and round trips took 8 ms, or 50 at p99. The pool was never `Tight`, no update failed, and a put cost 0.67 relocations. That is one run of a dev build.

## Small pools

The limit on live data counts tables in whole segments, and [narrow ones](../tables/narrow-homes.md#small-pools) cost the scenario `full-pool` one. A pool of under 128 segments now has narrow tables only while they fit in one segment.
Four runs on a very crowded host then filled 195.5, 196.0, 198.2 and 198.5 MiB, where it must fill 192.

## What is left

| Case in the model | Seconds without room after the kill, of 20 |
|---|---|
| The slow steward does a twenty-fifth of its share | 2.6, 3.9 |
| Every pass waits 500 ms, and heirs count for 3 s | 3.3, 2.2, and as much before the kill |

Only its steward can move a shard's records, so the cure for the first is to take its shards away. The leader knows the laggards, but does not tell the planner.
In the second the head start is at its bound of 30% of the garbage. The queue may take only half of the free room, so a pool that has run low cleans at most that much in the time that freeing a victim takes.

**The larger head start costs relocations:** 0.79 for a put in the model, against 0.68. At the [1.1 µs](less-room-kept-free.md#timed) that one took earlier, that is about 0.9 µs for a put. It was not timed again.

**A rack's loss was not timed on a quiet machine.** On saturated cores 45% of the auctions failed after the first 2 s, against 65% before, in one run each at the same time.
A run with priority on those cores failed 17%. The pool that is left needs about two relocations for a put, so the threads were full long after the repair had ended.
