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

**Only hashes of 4 KiB or more.** A patched slot has no signature, so a put or a delete over it reads first, and its lookup takes a second verb.

**A base must be as safe as a new write.** An acknowledged write is on two servers. So a hash is folded if its base's segment is short of a replica, is a victim or has a damaged record.

**A patch leaves a victim alone.** The cleaner counts 100 live bytes for it, and a fold of 110 KB in return could use up the reserve. A base that must move is folded.

**A patch's update is not packed.** A packed update is completed from its record, and one that is damaged in the replica at hand would give a slot with no base. Once mended, it would point at a base that nothing kept alive.

**The search for an unreadable slot's records** took any later update of the slot as proof that a record was dead. A later patch is no such proof. We found this by going through every use of a slot's segment.
