# A new cluster begins with small tables

Date: 2027-01-10

## The problem

A shard takes no write until its first tables hold their unused slots, because [zeros must mean damage](../../bugs/tables/zeros-before-the-walk-ends.md).
They are written by swaps, which send each byte twice and get it back once. An owner then read the empty table again, to load its index.
For 4 billion keys that is over 1 TB out of the nodes. A billion keys had waited 94 s on separate machines.

## The options

| Option | Bytes out of the nodes, in tables | Verdict |
|---|---|---|
| Take fresh zeros for unused slots | 0 | No. That is the design which made wiped keys absent, and nothing about it has changed. |
| Have the server fill a range | 0 | No. It has only three verbs, and each cell's check depends on its place. |
| Plain writes in place of the swaps | 2 | It halves the wait, and no more. A late write would also undo slots. |
| Ignore `--expected-keys` and grow by halves | 6 | Writes begin at once, but the growth takes half as much of the links as the load itself. |
| Grow by fourfold steps, each begun early | 2.7 | By arithmetic a load never waits. It takes three waves of 65,536 drafts and reshapes, and new rules in the stewards. |
| **Small tables, with the expected ones as their drafts** | 2 | Chosen. |

The coordinators place the expected tables as before, so a pool that is too small is still refused at the start. They then make those the drafts, and give each shard small tables on the same two servers,
64 MiB for each steward. The small ones come last in each region and so leave no gaps. Stewards already fill any draft that they are given, by plain writes and beside traffic, and end with the index in memory.
They only had to learn to skip their pace for this draft while no live request comes.

Two things were easy to miss. A small table needs the [generation](scan-cursors.md) of the size that it will grow to, or a scan could meet one size twice. And adopting a draft must clear the mark of
unwritten tables, or the steward would swap through the whole large table after all.

A third showed only on slow links. With four servers of 35 MB/s, the last small table was written after 31 s, because the drafts had filled the links. Drafts now wait until no table is unwritten, and it takes 5 s.
A load then waited for the large tables for over a minute, so `load` now gives up only when no row at all has been stored for 30 s.

## What it gained

Ten generators and 12 servers shared 8 cores, with 4,096 shards and `--expected-keys 100000000`. Each row is one run of the tests' build, read every 4 s.

| | Every shard takes writes | 10M keys are loaded |
|---|---|---|
| Before | After 13 to 17 s | After 26 s |
| After | After 4 to 5 s | After 14 s |

## What it costs

- The bytes still have to travel. A load that begins at once fills the small tables and then waits for the large ones.
- Drafts keep to a pace and not to the links' windows. On servers of 60 MB/s, single puts took 420 ms at the median while the drafts were written.
- A shard that changes hands before its draft is adopted loses the draft. At first it then grew step by step, and now its heir asks for the expected size at once.
- Clusters whose tables take under 256 MiB for each steward begin as before, since the wait is a few seconds at most.

The simulator's tables are too small to begin this way. In one run with real processes, a node and a server were killed while the drafts were written. All 42,000 acknowledged puts were there afterwards, and a scan across the kill missed no key.
