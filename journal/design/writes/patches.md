# Changing one field of a long hash

Date: 2027-01-10

## The problem

A hash was one record, so a change of one field logged all of it on two servers, and every reader with a copy fetched all of it again.
With 200 hashes of 110 KB and 4,000 `HINCRBY`s a second, which are 0.2 MB/s of commands, stewards logged 340 MB/s.
On links of 400 MB/s, 51 to 56% of the auctions for *other* keys failed, and 3% of other puts. [Tuning](cheaper-fields.md) had left nothing but the format.

## Options

Only the last was built. `h` is the hash's length and `c` a change's.

| Option | Bytes for a change | A cold lookup | Who must know |
|---|---|---|---|
| A chain of changes, each naming the one before | `2c` | A round trip for each link | Cleaning would have to read every record to learn what it keeps alive. |
| Chunks by a field's name, each with a hidden slot | A chunk, and a root that names the chunks' versions | Three round trips, or four for all chunks | A write of several fields, a split and a delete all change several slots at once, which nothing else does. Fields lose their order. |
| One cumulative patch, and a hidden slot for its base | `√(2ch)` | Three round trips | Cleaning and recovery need not know. But a fold and a delete change two slots, and a crash between them leaves an orphan that something must find. |
| One cumulative patch that alone names its base | The same | Three round trips | Cleaning again, since a walk of the index would not show the base. |
| **One cumulative patch, whose slot has both addresses** | The same | **Two round trips** | Whatever asks which segments a slot needs: it now gets one or two. |

A slot has 59 bits for its key's signature. Two size classes, an offset and a segment take 8 + 8 + 21 + 22 = 59. No record has size class 1, so that marks such a slot, and every older slot means what it did.
A change stays one swap of one slot, so commits, replays, stale tables, moves and repair do not know of patches. The base dies when the slot stops naming it.

Chunks are the only option in which a *cold* write or `HGET` reads less than the hash. That is what this choice gives up.

## Details that were choices

**A patch is made of bytes, not fields.** It lists runs of the base and bytes of its own. So a reader joins the two with a few copies and no parsing, and gets exactly the bytes that a whole record would have had.
The order of fields, their expiry times and every command stay as they were, and any later type that is stored as a list of fields gets patches too.
The steward finds the runs by comparing the old value with the new, so no write has to say what it has changed.

**When to fold.** This is the ski-rental problem. Each patch says how many bytes the patches of its base have taken, and the hash is logged whole once that passes its length.
It is also folded when base and patch would take a quarter more than the hash, so deleted fields give their room back.
A hash that has grown by a sixteenth is folded too, or [cleaning its base could use up the reserve](../../measurements/breaking-patches.md).

**Only hashes of 4 KiB or more.** A patched slot has no signature, so a put or a delete over it reads first, and its lookup takes a second verb.

**A base must be as safe as a new write.** An acknowledged write is on two servers. So a hash is folded if its base's segment is short of a replica, is a victim or has a damaged record.

**A patch leaves a victim alone.** The cleaner counts 100 live bytes for it, and a fold of 110 KB in return could use up the reserve. A base that must move is folded.

**A patch's update is not packed.** A packed update is completed from its record, and one that is damaged in the replica at hand would give a slot with no base. Once mended, it would point at a base that nothing kept alive.

**The search for an unreadable slot's records** took any later update of the slot as proof that a record was dead. A later patch is no such proof. We found this by going through every use of a slot's segment.

**Upkeep reads a patch without its base.** At first a key queue always joined the two. A victim with 20,000 patches of cold profiles would then have cost 1.6 GB of reads where the cleaner had counted 2 MB. That too was found by reading.

## What it gained

Each row is a dev build on 8 cores of a busy Xeon VM, with four nodes and four servers on links of 400 MB/s. The first two have 40,000 small puts a second beside the hashes, which log about 15 MB/s. The first row's "before" is an earlier run of 0.5.0, and the last row's is arithmetic.

| Load | Before | With patches |
|---|---|---|
| 4,000 `HINCRBY`s a second on 200 hashes of 110 KB | 340 MB/s logged, and 51 to 56% of other auctions failed | 16 MB/s, and none failed |
| The same on 2,000 hashes | Not run | 16 MB/s, and none failed |
| 20,000 `HGET`s and 200 `HINCRBY`s a second on one such hash | One whole fetch for each change and node is 88 MB/s. | The servers sent 38 MB/s in all, with the auctions beside it. |

An increment of one field of 1,000 logs 102 bytes. That of a hash with 8 such fields logs 913, since it is stored whole.

These are medians in µs through the Redis port, from three runs of `hotshard bench operations` on a 32-core EPYC VM. The host withheld much CPU time in the first two. A batch goes to 20 keys. Valkey's is from the third run, and has no replica.

| Command | Hash | One | Valkey | Twenty | Valkey |
|---|---|---|---|---|---|
| `HINCRBY` | 375 B | 572, 953, 637 | 24 | 1,297, 2,153, 1,404 | 116 |
| | 110 KB, 6,000 fields | 879, 1,182, 776 | 103 | 1,990, 2,834, 2,061 | 48 |
| | 900 KB, 50,000 fields | 2,769, 1,938, 1,486 | 23 | 6,546, 4,297, 3,641 | 123 |
| `HSETEX` | 375 B | 638, 979, 537 | 31 | 1,268, 2,288, 1,359 | 314 |
| | 110 KB | 608, 1,275, 694 | 36 | 1,872, 2,724, 1,422 | 200 |
| | 900 KB | 1,698, 1,547, 1,106 | 24 | 7,700, 5,560, 5,675 | 57 |
| `HGET` of a cold key | 375 B | 177, 619, 212 | 115 | 316, 604, 484 | 137 |
| | 110 KB | 229, 580, 390 | 34 | 1,654, 2,433, 1,952 | 80 |
| | 900 KB | 1,665, 968, 932 | 22 | 13,767, 10,861, 9,317 | 134 |

The library's writes took about as long as the port's. In one pair of dev builds on the Xeon, twenty `HINCRBY`s took 3,828 µs before and 2,043 after at 110 KB, and 34,358 and 4,652 at 900 KB.

With patches alone, twenty of the library's `set_fields_with` still took 13,732 µs at 900 KB, because a write with an expiry made a table of all fields. One field is now set, timed or deleted without that.
The cache shares a record with the write that reads it, and keeps a patched hash for a minute while it has room. Neither was timed by itself.

The simulator ran 3,230 seeds with `--large-hashes`, under each of its other flags, and none failed. With a base left out of what a slot keeps alive, the first seed fails.

## What still grows with the hash

| What | Cost | What it would take |
|---|---|---|
| The steward's time | A search, two copies and a comparison: about 35 µs at 110 KB, and 110 to 220 at 900 KB | An index of the fields that stays in the cache, and edits in place |
| A write or an `HGET` of a cold key | One read of the base | A directory in the base, with a checksum for each block. Fields lie in the order of their insertion, so it needs about 2 bytes for each. A hash of 5,000 short fields would be an eighth longer, and a write would read 14 KB of 80, in two round trips. |
| A key that a ledger follows | The feed has the whole value with each change. | After a gap a ledger has no value to apply a change to, and a scan's cannot be ordered against the changes. Stewards would have to learn of every gap and send whole values again. |
| A pool that is short of room | Each change stores the hash whole. | Counting patches as growth |
