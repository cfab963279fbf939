# Where the ids of writes live

> Partly replaced by [clock-step-forgets-ids](../../bugs/clocks/clock-step-forgets-ids.md) and [repeat-after-loss](../../bugs/writes/repeat-after-loss.md). Ids are dated by the map's count of seconds, and a key that may have lost ids refuses new ones.

Date: 2027-01-06

## The problem

Redis clients resend a command after a timeout or a reconnection. One `HS.SPEND` of 500 from redis-py
with a 10 ms timeout took 4,000 from a budget. The store already applied each *request* once, but a
resend is a new request, perhaps through another node. So a spend now has an id, which must be known
for 60 s through moves, failover and the double failure, in bounded memory.

At the [main job](../lookups/main-job.md)'s peak that is about 1M ids a second, 60M at a time, and the hottest budget alone takes
140,000 a second. An id has to commit with the change that it stands for, or a crash between the two
charges twice or not at all.

## Options

Only the last was built. The others were ruled out on paper, for these reasons.

| Option | Why not |
|---|---|
| An ordinary expiring key for each id, in the budget's shard | A slot, a record and later a delete for each id: three log entries in place of a share of one. A hot budget's shard would get 8M slots, where it has thousands. |
| Ids only in the log's replies, with the log kept for 60 s | A move would have to read a minute of the old steward's whole log, and a recovery to copy it. Today's tail is milliseconds long, and the pool's reserve is sized for that. |
| All of a key's ids in its record | The hottest record would be 240 MB, and rewritten a thousand times a second. |
| One chain of ids for each shard | A cold budget's spend would change two slots, and after a move no spend in the shard could go on before the whole chain was read. |
| **The newest ids in the key's record, older ones in hidden chunks** | Chosen. |

With ids in the record, commit, write-back, recovery, moves and cleaning carry them without knowing.
Most budgets never have more than a few, and need no slot, no read and no memory for them.

## Details that were choices

**Chunk length.** Each id in a record is written again with every later record, and each chunk costs a
slot, a write and a delete. With `g` ids for each record the sum is least at `√(2 g c)`, where `c` is a
chunk's cost in rewritten ids. An estimate of 256 for `c` gives 22 ids for a lukewarm key and 226 for one
that takes 100 at a time. It was not tuned.

**When the record drops them.** It need not wait for the chunk's commit. Batches commit in order, so it is
enough that the chunk is in an earlier batch.

**The filter.** An entry is 44 bits of a keyed hash and 20 bits of the chunk's number. With 8M ids, one new
id in two million then costs a needless read. One hash table of that size would stop the node each time it
doubled, so the filter is many tables of about 1,600 entries, which split one at a time.

**The id's hash** is SHA-256, cut to 128 bits, at the caller. A keyed hash would be cheaper, but the key
is known only to a member, so the whole id would have to travel and `Write` would grow from 72 bytes.

**The clock** is the median of the coordinators'. Expiry uses the lesser of that and the node's own, which
is wrong for ids: a steward whose clock is a day behind would date them a day back, and its heir would
forget them at once. The simulator shows that as soon as the rule is switched off.

**A key queue asks the history what to do with a chunk only when its turn comes.** The first sketch queued the
chunk's bytes. A queued write could then outlive a move away and back, and overwrite a newer chunk.

**Lost records.** If both copies of a record are gone, its ids are too, and a put starts the key afresh.
The simulator found a repeat that applied after such a put. Refusing all ids for a minute after the put
would stop spends on budgets that had just been restored, so this stays.

## Measurements

All on one 32-core host that ran other work, with a load average of 23 to 32, so latencies say little. Single
runs of the optimised test build, with an id on every increment or on none.

| Load | Without ids | With ids |
|---|---|---|
| 400,000 increments/s on 600 budgets (Zipf 0.99), 3 nodes: CPU of the node threads in 8 s | 18.0 s | 23.1 s |
| The same: update p99, and failed updates of 8M | 9 ms, 0 | 383 ms, 76,987 (25 moves); in a second run 23 ms, 0 (no moves) |
| 140,000 increments/s on one budget, 3 nodes: update p50, p99 | 0.4 ms, 3.2 ms | 0.8 ms, 8.6 ms |

So an id costs about 1.6 µs of node time, and about 250 bytes of log.

Runs of the auction one after another were lost in the host's noise. So `auction` and `auction-ids` ran at the same
time on the same cores, each with 3 nodes, 1M keys and an offered 1M lookups/s, which was more than either
could carry. This is not the passing rate, which needs a quiet host.

| Run | Lookups/s without ids | With ids | Node CPU for a lookup, without | With |
|---|---|---|---|---|
| 1 | 910,000 | 869,000 | 2.00 µs | 2.13 µs |
| 2 | 948,000 | 954,000 | 2.27 µs | 2.27 µs |
| 3 | 834,000 | 846,000 | 1.99 µs | 2.20 µs |

A move freezes no more than before, but a key's next write with an id waits while the heir reads its chunks.
That grows with the ids that move. Lookups do not wait for it.

| Event | Worst update p99 of a tenth of a second | Refused with `TryAgain` |
|---|---|---|
| One of three stewards drained, 10 s into 300,000 ids/s | 310 ms | 0 |
| The same, 15 s in | 430 ms | 0 |
| The same, 15 s into 400,000 ids/s, which the stewards could hardly carry before | 500 ms, and then overload | 399,533 |
| One of four nodes and a memory server killed, 18 s into 250,000 ids/s | 1.2 s | 14,655 |

No answer was wrong, and no write ended as unknown or was refused for want of room for ids. The heir could
read the chunks before the move, or read only the ids' short hashes. Neither is built.
