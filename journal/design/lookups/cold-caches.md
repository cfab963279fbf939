# A lookup with cold caches, and the third round trip

Date: 2027-01-08

## The problem

At full shape the [reader](reader.md) took about 0.9 µs of user time for a lookup, in a flat profile. And 17% of batches took a third round, so the p99 was a period longer than the design's.

Unless said otherwise, the figures are from 10 bidders and 3 servers on 8 cores of a busy Zen 5 host, with 3M keys and 1.5M lookups a second. Each is one profile, and like ones differ by a tenth.
They are the node's thread's time in the reader, with all of its copying, comparing and hashing. So they include the steward's share of those three.

## The roofline

On that host a lone miss took 550 ns on small pages and 320 ns on huge ones. In a burst of 64 hints it took 31 and 14 ns, and six lines in a row about 47 ns.
A cold key touches about seven scattered lines and sixteen in a row, which with its instructions comes to some 350 ns. One lone miss for each batch of 20 adds 25 ns to every key.

## Where the time went

The guess was that the map's rows and the claims were too wide. They were, but most of the time in `Parcels::read` and `read_record` was on one `movups` each, 78% and 69%.
A request was written to the stack field by field and then copied in 16-byte pieces. Such a load cannot be forwarded, so it waits until all earlier stores have committed, and those were misses.

| Change | ns for a lookup |
|---|---|
| Before | 965 |
| Inlined steps with a key of two words, one line for a shard, claims of 16 bytes, a copy's pointer in its set, and no allocation for a value of the same length | 692 |
| Batches are loaded before they begin and before their verdict, and strides of 128 keys | 499 to 614 |
| Strides of 32 for keys that begin | About 35 less in those two functions |

The changes in one row were not timed apart. Once the host was quiet, everything cost half as much. The reader's own functions then took 358 ns before and 266 after, by when a bidder also had one thread in place of two.

- A burst of 384 hints with no load between them lost some: the loads that followed missed all the same. Loads in place of hints cost 118 ns for the beginning, against 90 with the long burst and 55 with short ones.
- Hints for the answer's memory from inside the loop, eight keys ahead, gained nothing.
- With batches of one key, the hottest instruction followed a slab's list of free places. Those are now on a stack, and can be loaded ahead. A batch that only waits takes no place.

## The third round trip

Counting gave three causes.

| Cause | Batches before | After |
|---|---|---|
| A key that is not in its home | 11 to 14% | Under 0.05%, after a bidder's first 10,000 |
| A watermark that is later than the second round | 1.5 to 13% by how busy the host was, and up to 22% in an overload | The same |
| An owner that cannot locate a key, with every owner asked | 25 to 61% | 0.5 to 1.8%, but with 10 bidders on a quiet host |

**Spilled keys** are only 1.5%, but a batch has 13 cold keys.

| Option | Why |
|---|---|
| Always read all three buckets | It nearly doubles the verbs and the bytes. |
| Tables half as full | They would take about a seventh more of the pool. |
| A window of cells in place of buckets | By estimate it takes 16 cells to be rare enough, and it is another format. |
| Send the third read without waiting for a round | It needs a new circle too, so a round would have about five more frames. |
| Learn from the overflow buckets that absent keys read anyway | It takes minutes with 20M keys, and hours with 4 billion. |
| A filter that is filled by reading the tables | It is 7 bytes for each key and reader. At full shape that took 15 s, since it paused while servers were late. It remains for pooled shards. |
| **A filter that is filled by the owners** | Chosen. It is a hundredth of the bytes, and 1,024 shards of up to 36,000 keys take 131,000 lookups. |

**Watermarks** are late when a steward, or any server that it writes to, is kept from its core. We guessed that the steward's rest between its swaps and its post was the cause.
With a third of that rest, five alternating runs had 3.5 to 5.1%, against 3.2 to 6.9%. Two more ways were thought through and not built.

- *Bypassing at once*, and not only for a silent steward, takes two more round trips in turn, so it helps only with long stalls. It also changes the words by which a steward answers while a table's server is paused.
- *Answering with the value from before* needs no wait at all. It is right only if a write counts as published when its post is on a board, and the reader reads every board. That costs each write a round trip, and the reader must know the slot's predecessor.

**An owner** does not locate a key that is changing. Such a key's copy now goes by the table until it has been still for a second. Counting 16 lookups in place of that was too short: the hottest budget has more between two changes.

## The route

The share of owners rose whenever only the servers were late, and fell 32 times more slowly. But rounds are paced so that one in four is strained, so at full shape it crept up to 7%, and the p99 went from 13 to 40 ms.
It now rises only if the servers are late in most rounds.

These rates were completed in an overload before that change, in millions a second, on 32 cores from which the host withheld 8 to 11% of the time. They are single runs of 3 s, and show little.

| Shape | Offered | Table | Owner | Default |
|---|---|---|---|---|
| 40 bidders, 12 servers | 10 | 5.1 | 6.5 | 4.9 |
| 40 bidders, 2 servers | 5 | 3.0 | 4.1 | 5.0 |
| 12 bidders, 2 servers | 7 | 5.4 | 5.2 | 5.7 |

Owners bring the verbs for a lookup from 2.3 to 1.3, writes included. Below saturation they cost time: with 12 bidders at 4M, the p50 was 12.5 ms against 2.3.

## Fewer bytes

A bucket is 38% of the bytes that lookups read. A quarter of the keys lie in its second half, so reading only the first needs a filter five times as large, for about 1.5% of all CPU time. That was not built.
