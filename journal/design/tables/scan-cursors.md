# A scan's cursor in 53 bits, and its cost in a sparse store

Date: 2027-01-06

node-redis 4 keeps the cursor in a double. With 20,000 keys in 1,024 shards it listed 19,765 distinct
keys and reported no error. And listing three keys in 65,536 shards took 6.2 and 6.9 s, because each page
ended with its shard.

## The cursor

A shard takes 20 bits and a bucket 22. The other 22 were the low bits of the table's birth, by which a
scan knew that a rebuild had moved the slots and that it must begin the shard again. Only 11 are left.

| Option | Why not |
|---|---|
| 11 bits of the birth or the epoch | One rebuild in 2,048 would go unnoticed and lose keys. |
| Field widths that follow the number of shards | Unnoticed rebuilds become rare, but not impossible. |
| A count of rebuilds in the map | It changes what coordinators store. |
| Scanning in the order of tags, which no rebuild changes | A tag's second bucket is anywhere, so each page would read the whole table. |
| Cursors kept by the node | Any node must be able to go on with a scan. |

None of these was built. The cursor now holds the table's size, as a floating-point number of 10 bits.
Tables never shrink, so a size never comes back. That leaves rebuilds at the same size, which repair
does, and those now copy each slot to the place that it had. So a scan no longer repeats keys after a
repair either. The rebuild asserts that any other change of size is one that a cursor shows.

## Sparse stores

A page is gathered in rounds. The first asks one shard, and each that leaves the page short asks four
times as many, up to 256. Keys spread evenly, so little is fetched in vain. That alone would still cost
a message for each shard. So after a round that met an empty shard, its stewards are also asked which of
the next shards they know to be empty. The answers are facts about single shards, given during the
scan, and so need no agreement on the map; a shard that nobody vouches for is asked.

A steward drops a pooled shard's pages, but keeps two bytes for each with its number of keys. All writes
go through it, so the number stays true, and an empty page is read once in a steward's tenure.

Three nodes on a shared 32-core host at a load average of 25 to 30, with node-redis 4.7.1. The times
before are of a release build, and those after of a development build.

| Keys, shards | Before | After |
|---|---|---|
| 3 in 1,024 | 91, 109, 100 ms | 2, 2, 2 ms |
| 3 in 65,536 | 6.9, 6.2 s (redis-py) | 19, 10, 10 ms |
| 3 in 65,536, nearly all pooled | Not measured | 527 ms, which read the tables; then 14, 7 ms |
| 20,000 in 1,024 | 1.5, 1.2, 1.0 s, with 235 missing | 1.4, 1.2, 1.1 s |
| 20,000 in 65,536 | Not measured | 2.8, 2.2, 2.1 s |

A dump gives each stream whole shards, with a bit in the cursor that ends the scan with its shard. It
dumped 1.5M keys at 2.7M to 3.3M a second before, and at 2.9M to 3.4M after. It still asks for each shard,
which for an empty store of 65,536 took 0.9 s.
