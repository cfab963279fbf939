# A steward takes writes a batch at a time

Date: 2027-01-08

## The problem

9M lookups a second bring 720,000 puts and 360,000 increments. In release 0.3.0 a put cost its steward 5.7 µs and an increment 3.7, which makes over five cores.
Each write was decoded into a box and a `Vec`, opened a key queue, read its old record, and came back to that queue for its commit, for each swap and to be published.
Readers of the tables added a second need. They cannot believe a changed slot until its watermark is posted, and every auction reads hot budgets, so the time from swap to post must be short.

## The design

- **A change belongs to its batch.** Commit, swaps, publishing and replies each go over one array, and a server's swaps share one token. A shard only notes which tags are changing. A key queue is left for writes that must read, wait or combine.
- **A blind write reads nothing.** A slot's proof says whose it is and that it has no ids. An outcome also names the kind of the old value, so the proof gave up one of its 60 bits for that. Deletes gain the same way.
- **Writes wait undecoded, in one buffer.** A put's value goes from there into the batch.
- **A pooled shard reads the home bucket alone**, unless its last change shows that it will need all three.
- **Cycles.** A paced steward gathers, and then does proof, reads, append, swaps and post with no pause.

A put still reads a record that has an expiry time, since only the record says whether the key existed.

## What each change gained

One origin sent 90,000 writes a second in rounds of 2 ms to one steward, with 1M keys in 128 shards on 12 memory servers. The steward also answered 3,000 lookups a second.
All 17 processes shared three vCPUs of an EPYC with builds, at a load average near 100. Caches were therefore cold, and the times are upper bounds that are fit only for comparing. No quiet machine has measured this yet.

The builds ran in turn, three times each. "New" is d1da4540 without the reader. Times are the steward's µs for each write, from `/proc`.

| Puts of 375 bytes | User time | Kernel time | Verbs | Pool frames |
|---|---|---|---|---|
| Release 0.3.0 | 3.0, 6.2, 5.0 | 1.2, 1.2, 0.9 | 3.1 | 0.05 to 0.06 |
| New | 2.2, 2.2, 2.2 | 2.0, 2.0, 2.2 | 2.1 | 0.08 to 0.10 |
| New, but every put passes a key queue | 2.4, 2.9, 3.0 | 1.4, 2.0, 2.0 | 2.1 | 0.10 to 0.11 |
| The same, and reads its old record | 3.7, 3.7, 3.6 | 1.4, 1.7, 2.2 | 3.1 | 0.10 to 0.12 |
| Writes decoded and boxed as they come, all in postcard (23f82f17) | 2.4, 2.9, 2.5 | 1.2, 1.9, 1.8 | 2.1 | 0.08 to 0.09 |
| New, with no gathering beyond the pool's rounds | 2.2, 2.4, 2.2 | 2.7, 2.1, 2.5 | 2.1 | 0.11 to 0.13 |

By the medians, the read cost 0.85 µs of user time, the key queue 0.65, and early decoding 0.25. Gathering saves 0.5 µs in the kernel.

| User time | Release 0.3.0 | New |
|---|---|---|
| A hash of 8 fields, which has also lost its table | 4.7, 7.2, 7.5 | 2.6, 2.6, 2.1 |
| An increment of one of 50 budgets | 1.8, 1.7, 1.5 | 1.6, 1.0, 1.2 |
| The same with an id | 2.4, 2.9, 2.7 | 2.0, 2.3, 2.1 |
| A put to a pooled shard | 15.9, 25.2, 14.2 | 6.4, 3.4, 4.2 |
| The same with all three buckets | | 12.0, 5.5, 7.5 |

Release 0.3.0 completed only 20,000 to 43,000 pooled puts a second, and the new build 71,000 to 90,000. A pooled steward that falls behind drops buckets and reads them again, up to 16 verbs for a put. That is still so.

## The roofline

A put's copies, checksum and cache misses add up to an estimated 0.45 µs, and an increment's to 0.1. The aims were 1.2 and 0.4 µs in all, and these runs are far from both.
What is left of a put's user time is mostly misses: the index is loaded once to log and again to publish, a round trip later.

**The kernel's time rose.** A cycle takes about 27 frames: two for the proof, two for each stream's append, and one to each server for the swaps and again for the post. Release 0.3.0 had no posts.
At about 20 µs a frame that is half of a put's cost and two thirds of an increment's, so an increment costs more in all than it did. Only fewer stewards, longer cycles, or a steward's tables on fewer servers can lower it.

## Why the proof stays

The proof takes two frames of those 27, and one round trip. It was to go, and the argument went like this.

- A reply that logs nothing needs it, to be linearizable.
- Two writes of one key may be ordered only by a clock that was read after the first came. Otherwise a steward that was frozen could put a write that ended as `UNKNOWN` long ago after one that began later. So combined increments need it.
- A put with an expiry time needs it, to correct the wall clock.
- A lone put with no expiry time could do without. It would have to be published only after a server's clock has been read, and not be logged while a read that had no clock is the latest.

Nearly every cycle of the main job has increments, so that would add two safety rules and save no frame. It would save a lone put on an idle cluster one round trip of four. It was not built.

## Cycles or a pipeline

The other choice was to send one batch's swaps with the next one's append. By arithmetic that takes 24 frames a period, and a hot key's write up to four periods.
A cycle of two periods takes 14 frames a period, and at most two periods and three round trips. So only cycles were built.

## What failed, and wrong guesses

| Try | What happened |
|---|---|
| Close the batches as soon as the inbox is empty | A change that had to read waited for the next cycle. Batches now wait for reads, for up to half the gathering time. The gain was not measured. |
| "That is why readers found 109 of 4,133 keys expired" | They still found 91. A trace showed that about four in each run were found while nodes ran. The rest had expired while all nodes were dead, and the first walk of the new steward came late. |
| Leave the slot of a lost record beside the key's new one | By reading: once the key is deleted, that slot's proof says that it exists. A put now replaces it. |
| Refuse every write that has waited 250 ms for the log | With other timing, the last of a burst of 12 large puts was refused though nothing waited behind it. Refusing only while others keep coming failed too, probably since those that wait again pass for new. A line of up to 32 keys now waits until its writes are overdue. |
| Drop advice that meets a rebuild | With other timing, a drain's advice fell between the losses of two servers, and the last index stayed where it was for a second. Such advice is now kept for 500 ms. |
| "The sabotage of `RefuseLostIds` tests that rule" | It caught nothing in 2,000 seeds. With both of two servers lost, writes hardly ever resumed, and no old id was repeated. The new script spares a table, runs that lost data now repeat old ids too, and run 40 fails. |
