# Lookups share a read, and an absent key takes two round trips

Date: 2027-01-10

## A hot record that changes

A hash of 110 KB got 20,000 `HGET`s and 200 `HINCRBY`s a second, on links of 400 MB/s with a round trip of 1.6 ms. One read for each change and node would take 88 MB/s.
But every lookup that found the slot changed read the whole record by itself, until the first of those reads had renewed the copy. The links filled, and auctions for other keys failed.

Reading the code showed two more ways to the same flood.

- A round gave at most 8 MB from copies, to bound its copying. The 73rd lookup of that hash in a round went to the pool, though the copy was right.
- A slot with ids has no proof of its key, and such keys never used their copies.

| Option | Verdict |
|---|---|
| A mark in the key's copy that says which address is being read | It costs no table, but a record that does not fit the copies' budget has no copy, and those are the worst. |
| Share every record's read | A cold lookup would pay for a hash table, and almost never gain. |
| **Share by address, for large records and for hot ones of 512 bytes or more** | Chosen. |

A record never changes and its checksum covers its address, so it does not matter when its read left. Each lookup still reads its own slot, and its claim rests on that alone.

Sharing alone would have turned one reply into thousands of copies of 110 KB in one turn. So a large value is now held once, by the copy and all its answers together. That made the bound of 8 MB needless, and it is gone.

## Keys with ids

Up to 0.4.0, a put [gave a key a second slot](../../bugs/writes/put-gets-a-second-slot.md) if its record had ids and was damaged in both replicas. A copy or a record's start would then have gone on answering for the first.
No node that can share a cluster with this release does that. So a record that a node has once read whole is as good as one with a proof, and such keys now use copies.

A start shows nothing of the rest, and an old table may still have two such slots. So `EXISTS`, `TYPE` and `TTL` of a long record with no proof first read the key's three buckets, and use the start if one slot has the tag.
That is a third round trip and 768 bytes, in place of the whole record. Reading all three buckets at once for every such command would have tripled the bytes for the usual short key.

The test of this bug had shown it only at times, since it sent its commands in one pipeline straight after the writes. It now waits, and sends them one by one.

## Absent keys

A miss in the home leads to the two overflow buckets, beside the circle. If those had an empty slot from the present steward, the key waited for another circle, and so took a third round trip wherever keys are deleted.

That circle is not needed. The first one shows that the tables had all that was published when the lookup began. If they turn stale later, they still show a state from within the lookup's time.
The empty slot needs only its watermark, which the reader mostly knows already. The model in `tools/model/src/absence.rs` now lets the table turn stale between the two reads, and holds in 951,892 states.

**We had meant to take another shortcut:** a home with a cell that was never used would prove a key absent, and spare 3% of the verbs. The model refutes it in six steps.
One key takes the home's last cell, a second spills, and the second is published first, since each change is published by itself. The home then looks unfilled while the second key exists.
Ordering those two changes would be a new rule for writes, recovery and repair, and tables of earlier releases have never been held to it.
