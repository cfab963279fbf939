# A queue of victims, in place of rounds

Date: 2027-01-10

## The problem

A round freed nothing until its slowest steward was done, and the quick ones then had nothing to do. [Ending it early](cleaning-late-stewards.md) helped only while the slow steward had no records in some victims.
Once a twentieth of the shards have moved, nearly every steward has records in every older segment. With one of three stewards paused for most of each 400 ms, all puts then stopped for 0.4 to 8 s.

Free room was also a saw-tooth. It fell to half of the head start before each round ended, so a kill late in a round found the pool at its emptiest.

## The options

A simulation of 40 stewards with uniform puts had compared these. On *noisy* hosts one steward has a fifth of its speed, and which one changes every 10 s.

| Design | Relocations for a put at 60, 75 and 85% live | Noisy, at 75% | Verdict |
|---|---|---|---|
| Rounds | 0.42, 1.1, 2.5 | 35% refused, stops of 15 s | |
| Shorter rounds | the same | 50% refused | Lost |
| Free each victim, within a round | the same | 34% refused | Lost. The quick stewards still idle. |
| Groups of shards own their segments | 0.44, 1.2, 2.9 | none refused | Not built. Open segments would take 69 GB, a put twice the verbs, and old segments would still need rounds. |
| **A queue, with 3% more free** | 0.47, 1.3, 3.4 | none refused | Built |

## Debts, and not marks

The plan was numbered batches and a mark for each shard, of which the lowest frees. Two things spoke against that, both found on paper.

- Marks for shards cost the log 65,536 entries for every batch. One mark for each steward needs a list of exceptions for the shards that have just come.
- The lowest mark frees in order. A steward that stays slow would then stop all puts even where it has segments of its own, which the early end had cured, and a test holds us to that.

So each victim lists the stewards that owe it. A report names victims and one version of the map, and says that no shard which the steward had in that map points at them.
The leader's work is one entry for each victim and steward, and it drops from a report what it knows already.

A shard that moves makes its heir owe what the giver owed. If it passed on every debt, shards that move faster than a pass ends would hand a victim round for ever.
So a debt also holds the version up to which the steward's shards are clean, and only a shard that came later carries it on. A simulated run moves a shard every 25 ms, and must free half as much as a calm one.

| Hazard | What meets it | The rule that a test switches off |
|---|---|---|
| A report before the relocations are in all tables | A pass ends only then. | `CleanedInTables` |
| An heir that has not counted its shard | The debt moves with the shard. | `HeirOwesVictims` |
| A report that was on its way when a shard came, or a victim was queued again | It counts only as of its map. | `CleanedAsOfMap` |
| A pass that is cut short | It leaves what it has not emptied out of its report. | `CutPassLeavesVictims` |
| A slot from a late bequest that points at a victim | It is lost if a pass may have reported that victim, as before. | |
| A damaged victim | It leaves the queue, and holds up no other meanwhile but those of the same pass. | |

An accepted loss withdraws the queue and queues the lost segments alone. The tests of `accept-loss` pass unchanged.

## Passes

A steward keeps the stages that a round had for each shard, and runs them for a *pass* of its own. That kept the walk, the search for unreadable slots and their tests as they were.
A cursor with no ends would save the last round trips of each pass. But relocations that go by key queues are only counted for each shard, and under a steady flow that count never reaches zero.

In the coordinators' model, one steward of ten needs 10 s for whatever it has in the queue. Puts had no room for this long:

| A slow steward's pass | Slow for 10 s | Slow for 120 s |
|---|---|---|
| Takes what its last pass says it can do in 1 s, and at least one victim | 1.3 s | 97 s |
| **Takes all, and is cut short when it is overdue** | 0 | 0 |

The first learns too late, and one victim can already be too much. The second needs no estimate, and loses nothing, since what was moved is gone from the inventory.

## The pace

The leader is the only pacer now. It counts the queue as done, and adds victims for what is then missing, so cleaning follows the puts with no estimate of their rate. The rate only bounds how fast a lack is made up.
A steward spreads what is queued over a sixth of the time that the room lasts. The pacer that every steward ran on the headroom is gone.

Our first passes took an eighth of that time and at least 40 ms, with a batch every 25 ms. That raised the coordinators' CPU from 0.42 to 0.5 of a core in a small pool, and freed nothing sooner, since a victim takes over 100 ms anyway.
We also aimed at the head start with the queue counted as done. The room that is really free was then 15 to 20 segments less, of 21, and after a kill puts stopped every half second. The aim now includes what the queue holds.

A pass first took up to two thirds off its time for the round trips at its end, as a round did. In a simulated pool 16 ms away, 5 MB then went out at once on links of 50 MB/s, and a put was refused after 143 ms. It now takes off a third.
