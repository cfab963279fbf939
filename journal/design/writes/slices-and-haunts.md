# A steward's turns are short, and its cycles go to few servers

Date: 2027-01-08

## The problem

A steward is a bidder too, so its own auctions wait behind each of its turns. A [cycle](batches-and-cycles.md) logged all its writes in one turn, and sent swaps to every memory server.
A profile of one steward with 1.5M keys put over a quarter of its user time into searching the index and publishing to it.

## What a miss costs

A small C program read random bytes of 256 MiB, on a virtual machine that was busy with builds. These are ns for each read, from one run.

| | Pages of 4 KiB | Huge pages |
|---|---|---|
| One after the other | 394 | 207 |
| 32 hints in a tight loop, then the reads | 15 | 9 |
| The same, with 53 ns of work after each read | 101 | 77 |
| That work, with a hint for the eighth read ahead | 191 | 73 |

The plan had been to hint ahead from within the loop that does the work. On small pages that was the worse way, probably because a hint that needs a page walk holds back what follows it.
So `prefetch_each` works out a stride's addresses first.

## The changes

| Change | What it gained |
|---|---|
| A put, a relocation and an owner's answer search the home bucket first, and stop there if they can. Hints go in tight bursts, and a run notes where each bucket's slots start. | Searches and publishing fell from about 25% of user time to about 13% on a busy machine. On a quiet one they fell from 16% to 12%. |
| A shard's unpublished tags are in a table that takes hints, and shrinks after a load. | Its misses had been 260 of 5,100 ns for an update, and left the profile. |
| A swap's token has half the bytes, and a batch's progress lies apart from its changes. | Taking in the answers fell from 2.6% to 0.9%. |
| A cycle takes its writes in *slices* of 128, one in each turn. Key queues run after the last, so a hot key still gets one record. | See the turns below. |
| A batch that closed early commits with the rest of its cycle, so all share the frames of their swaps. | Without it, each slice could send its own. It was not measured alone. |
| Hot records go with the new ones while they are under a sixteenth of the bytes. | Two frames of a cycle |
| New tables go to their steward's *haunts*, the servers that have most of its others, unless those are an eighth ahead of the lightest. | Swaps went to 4 servers, not 12. |
| A pooled shard keeps a tag's buckets for up to 25 reviews while its write waits. | Only a unit test shows it. No run isolated a pooled steward that is behind. |

## All together

Five bidders sent `auction` with 60 hot budgets to three nodes that only steward: 850,000 lookups a second by the tables, rounds of 2.5 ms, 1.8M keys in 96 shards, and 12 servers, all on 8 vCPUs.
Each steward so took 34,000 updates a second, as one of 32 does at 9M. Times are from `perf` at 10 kHz, and a turn is the time between two calls of `epoll_wait`.
The builds ran in turn. "Busy" means that builds filled the other vCPUs, which doubles to quadruples every time. "After" is 2ba0d73b.

| | Before, quiet | After, quiet | Before, busy | After, busy |
|---|---|---|---|---|
| User µs for an update, with cleaning | 2.3, 2.2, 2.4 | 2.0, 2.2, 1.7 | 5.0, 7.8, 9.1 | 5.3, 4.9, 6.3 |
| Records for an update | 1.3, 1.3, 1.2 | 1.4, 1.5, 1.4 | 1.6, 1.7, 1.8 | 1.6, 1.5, 1.9 |
| Kernel µs for an update | 1.5, 1.4, 1.4 | 1.4, 1.4, 1.3 | 3.0, 4.2, 4.7 | 3.6, 3.0, 4.2 |
| Share of time in turns over 0.5 ms | 24, 24, 27% | 1, 2, 0% | 59, 81, 86% | 45, 32, 58% |
| Longest turn, ms | 1.5, 1.5, 1.2 | 1.0, 0.8, 0.7 | 2.3, 8.6, 11.1 | 2.4, 2.4, 3.3 |

The runs were too short for cleaning to settle, so the number of relocations varied. One steward's calls of `sendto` fell from 2,870 to 1,830 a second.

## The roofline, and what is left

The roofline is 0.45 µs for a put and 0.1 for an increment, so about 0.35 for an update, and the aim was 0.8. Both are missed.
Of the 2 µs, about a quarter is the cleaner's own work, and its relocations are half of all records. What is left is flat: no instruction has 1% of the samples, and about a third of the time is in some 200 small functions that every turn runs with cold caches.
A put and an increment were not timed apart.

## What failed, and wrong guesses

- **"A third fewer frames will show in the kernel's time."** It hardly did. Waking, and copying the bytes, cost more than the frames that were saved.
- **Shrinking the table of tags by its present size** made it shrink and grow in every cycle, since it is empty between them. It now goes by its peak.
- **Limiting haunts by the mean** let one server of twelve fall over a fifth behind the fullest, where the leader would begin to move tables. The limit now goes by the lightest.
- **Haunts have a cost.** When a server dies, fewer stewards have tables to rebuild, and each has more. That was not measured. Moves of shards dilute haunts, and only a table that grows or shrinks is drawn back.
- **The simulator's script of repair on slow links began to fail.** It had passed by luck: with hot records kept apart as before it failed in 8 of 32 seeds, and with them mixed in 5.
  Copiers kept up to 64 ms of pieces queued, and the log's window closes at round trips of 50 ms. They now keep fewer once the queue passes 12 ms, and none of the 32 fails.

## Other workloads

Ten bidders and three servers on 8 vCPUs had 3M keys and 2.8M lookups a second, for one run of 4 s each. All completed that rate, and no update failed. The highest rate of each was not searched for.

| Workload | ns for a lookup, in all | p99 of auctions, ms | Of updates |
|---|---|---|---|
| `auction` | 2,357 | 2.6 | 6.3 |
| `auction-ids` | 2,379 | 2.9 | 6.8 |
| `auction-hashes` | 2,424 | 2.6 | 6.5 |
| `rewrite`, at 130,000 keys a second | 2,472 | 3.3 | 7.8 |

On the busy machine all four collapsed at 3.5M. One earlier run with ids, whose coordinators shared a busy disk, refused 16,000 updates at its start. The cause was not found.
