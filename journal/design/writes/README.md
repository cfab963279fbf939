# Design: writes

These decisions are about puts, spends, transactions, ids and when a write is final. The [bugs](../../bugs/writes/README.md) have their own list.

| Entry | Date | Subject |
|---|---|---|
| [key-check](key-check.md) | 2027-01-05 | How a put makes sure of its key when a slot holds only a tag. Replaced by [put-believed-a-records-flags](../../bugs/writes/put-believed-a-records-flags.md). |
| [hashes](hashes.md) | 2027-01-06 | How hashes are stored, and how atomic lists apply. |
| [ids](ids.md) | 2027-01-06 | Where the ids of spends and increments are kept. Partly replaced by [clock-step-forgets-ids](../../bugs/clocks/clock-step-forgets-ids.md) and [repeat-after-loss](../../bugs/writes/repeat-after-loss.md). |
| [strict-writes](strict-writes.md) | 2027-01-06 | How a write is made final by the time it ends. Partly replaced by [one-running-clock](../clocks/one-running-clock.md). |
| [steward-parts](steward-parts.md) | 2027-01-06 | How the steward is divided into parts that own their state. |
| [steward-time](steward-time.md) | 2027-01-06 | What a write and a relocation cost a steward, and why there are so many relocations. Partly replaced by [batches-and-cycles](batches-and-cycles.md). |
| [batches-and-cycles](batches-and-cycles.md) | 2027-01-08 | How a steward takes writes a batch at a time and puts with no read, and why the proof stays. |
| [slices-and-haunts](slices-and-haunts.md) | 2027-01-08 | How a steward's turns were shortened and its frames cut, and what a cache miss costs. |
| [operation-gaps](operation-gaps.md) | 2027-01-05 | Why some operations were much slower than others. Partly replaced by [put-believed-a-records-flags](../../bugs/writes/put-believed-a-records-flags.md). |
| [field-expiry](field-expiry.md) | 2027-01-08 | How single fields expire, and how a spend from several fields keeps its reply. |
| [origin-time](origin-time.md) | 2027-01-08 | What a write costs its caller and its origin, and what a lone put and a load wait for. |
| [sessions](sessions.md) | 2027-01-08 | How a poll avoids looking at every peer, and how idle links are pinged less. |
| [long-values](long-values.md) | 2027-01-08 | How `EXISTS` and its kin do without a long value, and what still grows with it. |
| [what-an-update-costs](what-an-update-costs.md) | 2027-01-09 | Where an update's time goes among crowded bidders, and three small trials. |
| [cheaper-fields](cheaper-fields.md) | 2027-01-08 | What could be gained on long hashes without a new format. |
| [patches](patches.md) | 2027-01-10 | How a change to a long hash is logged without the rest of it. |
| [put-among-workloads](put-among-workloads.md) | 2027-01-10 | Four workloads beside Valkey, and how little of a put is left to take in the write path. |
| [sets-and-rate-limits](sets-and-rate-limits.md) | 2027-01-10 | Why a set is encoded as a hash, and how a token bucket is one write. |
| [an-index-for-large-sets](an-index-for-large-sets.md) | 2027-01-10 | Why a test of membership was a hundred times slower than Valkey's, and the index that copies now earn. |
