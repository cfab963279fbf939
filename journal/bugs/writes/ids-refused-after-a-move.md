# After a move, a key with very many ids took no write for seconds

Date: 2027-01-07

Found by a tester of writes.

## How it showed

One counter got 24 million ids, and both stewards were restarted in turn. Another node's client got `TRYAGAIN`, and the counter took no write for 4 to 6 s.

## The cause

The heir calls no id new until all of the key's chunks are in its filter. Each id went straight into one of 16,384 hash tables, 300 MB in all, so each insert missed every cache.

## The fix

Loading only appends each id's entry to a pile for its part. A part's table is built when a write first asks about it, within the cache, so that work is spread over the writes that follow.

## What lost

All on paper.

- Searching the chunks for the ids that wait, beside the load, reads everything once more for each group of writes.
- Having the heir read before a planned move does nothing for a failover.
- Records in the pool that index the chunks by hash would make the wait independent of the number of ids. They need a new kind of record, and a stale one, after a key's chunks were lost and numbered afresh, would call an old id new.

## The test

`loading_builds_no_table_and_every_id_is_found_before_and_after_one_is_built` in `ids/filter.rs`.

## The cost

The first write that touches a part builds a table of up to 1,600 entries. A pile counts as 16 bytes for each id, about as much as its table will.

## What that left

The wait still grew with the ids, since the heir reads 29 bytes for each. It was 1.1 s for those 24 million on one host, so a key with about 40 million, or a slower link, still got `TRYAGAIN` after a move.
With the default of 60 s, that takes over 500,000 ids a second on one key. The busiest budget of the main job has 140,000.

## The second fix, a day later

The giver has the whole filter at the moment of the move, and used to drop it. It now keeps that of any key with 65,536 ids or more, and the heir asks it which chunks may hold each id until its own filter is loaded (`ids/giver.rs`).
Chunks never change, so the answers cannot get old. The heir writes new chunks meanwhile, or a key that busy would fill its record in 20 ms, and keeps a small second filter over those. That is the rule `ChunksSinceMove`.
It does without the giver as soon as any chunk is missing, and for as long as lost ids may be repeated.

Sending the filter to the heir lost on paper. It has 8 bytes for each id in place of 29, so the wait would still grow with the ids.

| One run each, with 24 million ids | Errors | Longest wait |
|---|---|---|
| Before | 2 `TRYAGAIN` | 1.24 s |
| With the giver | None | 0.1 s |

Each write to such a key takes one more round trip while its heir loads, and a node that leaves stays until it has not been asked for a second.

A failover has no giver, so there the wait is as before, about 50 ms for each million ids. So it is for a key that takes no write in the second after its move.
