# A thawed steward called its heir's slots lost

Date: 2027-01-07

Found by a tester of frozen clocks. The same tester saw the second bug below by reading the code.

## How it showed

A steward was frozen with its clocks for a second, cut off from the coordinators and evicted. Its heir overwrote the keys. When it thawed with writes waiting, 85 to 223 of 600 keys became `DATALOSS`, in six of seven clusters. Nothing had been damaged.

## The cause

Since the [fix for noise](noise-beats-the-good-table.md), a slot counts as noise if the node's map lacks its segment. The heir's slots did. The judge found no record for them and swapped "lost" into both tables.
The only guard was the lease, which goes by the clock that had stood still. The request's own proof does not help, because it says nothing of a read that comes later.

Beside that, of two sound slots that differed, the judge took the older if the newer one's record was lost in both replicas. That gave an old value where `DATALOSS` was due.

## The fix

- Buckets that are not plainly good wait for a proof from after the last read, as answers do (`steward/shard/fetch.rs`). Only then are they judged, installed, mended or reported. A bucket that came into memory and left it meanwhile is read again.
- A sound slot whose version closely follows the other's wins without its record (`steward/shard/judge.rs`). Noise has a random version, so it still loses.

At first the unwritten cells of new tables waited for a proof too. That cost a round trip with no damage, and the simulator's seed 88501, which settles close to its limit, then failed. Buckets whose only flaw is such cells need no judging, and do not wait.

Reading the fence word along with the buckets was considered, and is not enough: a recovery need only raise it on a replica of the open segment, which may not be the table's server.

## Tests

`a_slot_in_an_unknown_segment_is_called_lost_only_after_a_proof` and `a_later_slot_whose_record_is_lost_does_not_yield_to_the_one_before`, beside the code.

## What it costs, and what it does not cover

One more round trip for each fetch that finds damage or reads a table of an older format. Damage that passes the check and raises a version slightly now costs the key, where the other table used to mend it.

Write-backs had [the same mistake](thawed-write-back-replaces-damage.md).
