# Rounds that outlast the free room

Date: 2027-01-08

## The problem

With [a billion keys on 73 machines](../../measurements/a-billion-keys.md#what-is-still-wrong), a round took 50 to 65 s, and puts stopped for 10 to 20 s at a time.
Forty stewards relocated a million records a second, and each round ended with a tail of about 30,000 a second. We blamed heirs that had to walk their shards, and a head start that was too short.

Both figures are about the same for one steward, which points to a limit on each. We found two causes, and reproduced each on one machine. **The large run was not repeated.**

## The window for relocations did not grow

A steward could have four times as much under way as had ended in the last 50 ms, and what took longer counted for less. So in an even flow the window shrinks once a relocation takes over 100 ms, to 192 KiB while puts wait.
That is about 20,000 tiny records a second. A relocation takes three round trips, and waits for the slowest server in two of them.
While a write waited for the log, the window was only 64 KiB, whatever clients stored.

Cleaning that the free room calls for may now have twice what clients store during one relocation. On a slow link clients store little, so that adds little there.

```sh
hotshard bench auction --keys 2M --rate 500k --delay-us 35000 --duration 20 --seed 1
```

That offers 60,000 updates a second to three stewards that are under half busy. These are dev builds on eight cores. All but the first row also end rounds early.

| Times what clients store, with room on the links and without | Updates failed, of 1.2M | Updates' p99, ms | MB moved a second |
|---|---|---|---|
| None, as before | 635,106 | | 10 |
| 4 and 1 | 77,516 and 39,815 | | 17 |
| **2 and 2** | 0 | 268 | 20 |
| 3 and 3 | 0 | 207 | 19 |

With round trips this long the links count as full most of the time, so the second figure decides. At 1 the cleaner just kept up, and never won its head start back.
We took 2, since relocations go ahead of clients' writes. On simulated links of 2.5 MB/s, none of 40 runs had a write refused without excuse, with none, 2 or 3.

## One steward held all victims

| Option | Verdict |
|---|---|
| A head start that follows the length of the last rounds | Not built. Rounds are paced to last as long as the head start, so it would feed on itself. It would not help in the first slow round either. |
| Free each victim once it is empty, and let the round go on | Not built. The other stewards would stay idle, so it gains only one round's room. |
| Several rounds at once | Not built. The map, the surveys and each shard's progress all assume one. |
| **End the round without the victims that are not empty** | Chosen. The coordinators store nothing new. |

A late steward names the victims in which its inventory has nothing, once all its changes are in all tables. That is what it would report in a round that had only those victims.
The leader keeps such reports in memory, and commits them when they cover all shards that are not clean. The other victims leave the round, and the rest are freed.

Three things had to change with it.

- **Victims keep their lists.** A round used to take them out of the inventory. So a victim that left a round had none, and its next round made the steward walk its whole index. That also followed each abandoned round.
- **Surveys count what is left in victims**, so the next round knows them to be cheap.
- **A late steward walks before it moves**, since a shard that is not counted may point at any victim.

In the coordinators' model, one steward of ten needs 10 s for its part in any round. Puts had no room for this long:

| | Slow for 10 s | Slow for 120 s |
|---|---|---|
| No early end | 3.5 s | 92 s |
| An early end that gains half of what was planned | 0 | 76 s |
| **Any gain will do if most stewards are idle, and the slow one's victims do not count toward the next round's size** | 0 | 0 |

In the second row, by reading, the slow steward's victims pile up and become the cheapest, until they are most of each round.

The simulator passed 90 runs with 788 early ends, in which shards kept moving, a third had pooled shards and little memory, and half had crashes.

## Both changes, timed in turn

These are dev builds of `ffb67d3b` and `367fd2cc`, with `auction` for 15 s and fresh seeds. The three set-ups ran side by side, on 8, 12 and 12 cores of an EPYC. No answer was wrong.
The host withheld 20 s and 9 s of CPU from the third runs.

| Set-up | Figure | Before | After |
|---|---|---|---|
| `--keys 1200k --rate 500k --delay-us 35000` | Updates failed, of 900,000 | 525,160; 532,877; 572,584 | 109,246; 123,362; 137,690 |
| `--keys 4M --rate 1M --nodes 4 --slow-at 3` | Updates failed | 3,391; 1,027; 0 | 0; 0; 0 |
| | Updates' p99, ms | 487, 557, 141 | 120, 145, 140 |
| `--keys 4M --rate 1M` | Updates failed | 0; 0; 0 | 0; 0; 0 |
| | Auctions' p99, ms | 3.8, 4.0, 41 | 9.4, 1.8, 19 |
| | Bytes moved for each that was stored | 0.81, 0.83, 0.81 | 0.75, 0.80, 0.79 |

The auctions' latency is too scattered to show a gain or a loss.

## What is left

- **With round trips of 35 ms, the pool of 1.2M keys still fails 12 to 15% of its updates.** It moves 1.3 bytes for each that is stored, against 1.1 with 2M keys. We suspected that twice the clients' rate is too little there. That was [one of two causes](cleaning-round-ends.md), which are now fixed.
- A slow steward that has records in nearly every victim still sets the pace, as it may after many moves. It takes the victims in which it has the least first.
- No round ends early while a shard has damaged slots, or when live data leaves the pool no room to spare.
- Freed room is used only after a barrier, which waits for the slow node too. In simulated pools whose head start lasts half a second, a node that is 150 ms away still makes puts wait.
- A steward that has lost a twelfth of its records still counts all anew in one round.
