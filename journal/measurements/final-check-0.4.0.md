# The final check of 0.4.0

Date: 2027-01-08

The check was [repeated on later code](#again-on-afcce672). This first one ran once on `e7a90184`, on a 32-vCPU Xeon. Apart from CI's scenarios, several checks ran side by side, each on cores of its own.

| Check | Result |
|---|---|
| The 59 scenarios of CI, with their limits on time | All passed, and none needed an excuse. |
| The 12 other scenarios but `soak`, on 20 cores | Every history was correct, and 11 passed. `heavy-repair` was late: a p99 of 11.0 ms against 10, and 0.14% of keys late against none. |
| `soak`, on 4 cores | It passed, with 21.9M operations and no `UNKNOWN`. No process grew by more than 1%. |
| Simulator seeds 0 to 19,999 | All passed, with 121M operations. |
| [The independent check of the promises](promise-check-money.md), on both routes and through both interfaces | All nine runs passed. Its own recorder had 2.14M requests and 68 episodes of faults, and the longest request took 1,801 ms. |
| The 116 scripts of old bugs | 104 held, 11 could not set their case up, and one reported a miss. |
| The demo | It passed at 1M from a fresh clone, with a p99 of 1.41 ms. Beside three other checks it had failed at 800,000, with 2.05 ms after a shift. No answer was wrong. |
| The other tests | Two failed in the first run of CI. [One test was wrong](../design/testing/unsteady-tests.md#a-check-that-came-after-the-failover), and [the other showed a rare refusal](../bugs/space/ids-fill-a-crowded-pool.md#it-came-back-once). |

## The scripts of old bugs

Five of the 11 found that their cluster did not form. [Four such held earlier](following-the-manual.md) with a third of the expected keys, since tables have grown. Five need lookups that stall with their steward, which no longer happens,
and one found too few keys that collide.

The miss is in a script that pauses a steward, sends 3,000 writes through one node, and then reads eight values of 1 MB at once through that node and another. It takes a key that the other node answers for one in a healthy shard.
It failed in 6 runs of 9, and in 7 of 8 on `291c2146`.

We first blamed the stalled writes. But the other node gets `TRYAGAIN` too, mostly for the same keys and at times for more. By reading, a large read that does not fit the reader's window is referred to the key's steward, and waits if that is paused.
So either node may answer a key of the paused shard, and the script's premise no longer holds.

A copy of the script later checked that, by sending each key a write once the reads had ended. It ran 16 times on `6c4e3af1`, and the script's own verdict was a miss in four.
In all 16, every key that either node refused was in a shard of the paused steward. In the misses, the quiet node had served one to three such keys from the pool, and the busy one had said `TRYAGAIN`. So the miss is no loss, and no healthy shard was affected.

## Again on afcce672

Added on 2027-01-09. The checks shared 32 vCPUs with one another and with builds, and the host was busy: it withheld 4 to 45 s of CPU time in each long scenario. **No history was wrong, but many limits on time were missed.**
`soak` and the scripts' first run were on e447b085, which lacks only [one line's fix](../bugs/placement/long-packets-dropped.md#the-wrong-end-was-evicted).

| Check | Result |
|---|---|
| Simulator seeds 0 to 19,999 | All passed, with 121M operations. |
| [The independent check of the promises](breaking-stale-cells-and-ousting.md), with seed 482089 | All 21 parts passed, with 85 episodes of faults. The longest request took 1,813 ms. |
| The 13 long scenarios but `soak`, on 20 cores | Seven passed, and two were late only by the host's pauses. `heavy` served too little. `heavy-partial-cuts`, `heavy-server-restarts` and `heavy-repair` gave 1,482, 8,325 and 7,208 `TRYAGAIN` where none is allowed, and the last had 80% of its keys late. |
| `soak`, on 4 shared cores | **It failed**, since it overwrote the pool 7.2 times and must do so 10 times. The host withheld 450 s. Its 17.7M operations were right, with no `UNKNOWN`, and no process grew by over 3%. |
| The 116 scripts of old bugs | 100 held, 14 could not set their case up, and two missed a limit on time. Five ran again: `stalled_batches_block_other_shards` and two of the 14 then held. `slow_server_misses_auctions` missed again, with 7% of its keys late. |
| The demo, from a fresh clone | Every answer was right, but it failed its limits at every rate, with a p99 of 49 ms even at 62,500 lookups a second. |

These runs cannot tell the host's share of the misses from the code's.
