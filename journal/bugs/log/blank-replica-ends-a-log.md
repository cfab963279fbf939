# A replica that was all zeros was taken for an empty log

Date: 2027-01-07

Found by a tester of the fix for [an unreadable slot that stopped puts](../tables/unreadable-slot-stops-puts.md), which brought the first half of this bug in.

## How it showed

One server was paused, and on another a slot and the segment with its record turned to zeros. When the first came back, intact, the key answered `DATALOSS`.
With all of the second server zeroed, 80 of 300 keys did.

## The cause

The reader of logs said *end* when the one replica that answered showed no batch and no footer. It noted beside that verdict that the other replica had not been asked, and left it to each caller to look.
The cleaner's search for the records of awaited slots did not, so it freed the segment, with its good replica.

A stale table's catch-up did not look either. It could turn current without the changes in such a segment.

## The fix

The reader now has a verdict of its own for this, `Found::Unsure`, which each caller's match must handle. *End* means that a footer gives that place as the end, or that every replica was asked.

| Caller | When unsure |
|---|---|
| The cleaner's search | Spares the segment. |
| A catch-up | Waits, unless the segment passes for a spare. It also tells the reader which segments are known to be used, and there a blank is damage, even in a last replica or in both. |
| Replay of a tail, and origins that look for replies | Never are: they know where their spans end, so zeros are damage. |
| A recovery | Goes on as before. See below. |

The first version had the catch-up wait for every blank segment that was open or kept. Four tests of the simulator then failed, none of which has any damage. The likely cause is that the map also keeps the spares of an evicted node,
so two absent servers stopped a shard. A member now has a segment kept only if it has committed there, and the steward knows its own open ones.

The copy of a tail had no footer, so a catch-up would have waited for each of those that had a silent replica. It has one now.

One more hole was found by reading, and has no test. A recovery that had leapt to the trimmed offset by one replica's footer counted that footer as present after its server had gone silent,
and took zeros in the other replica for the end. Both replicas have a footer once anything is trimmed, so that now counts as damage.

## The tests

- `a_wiped_server_does_not_get_the_records_on_an_absent_one_freed` in `crates/cli/tests/operations/tables.rs`
- `a_stale_table_does_not_catch_up_on_a_blank_replica_while_the_other_is_away` in `tools/sim/tests/simulate/damaged_logs.rs`

The simulator had not found it because its damage is undone whenever it leaves a replica with no trace of its use.

## What it costs

- A catch-up waits for a silent server that has a replica of a log from before an upgrade, which has no footer, or of another member's spare until that is sealed. It takes a second server that is away.
- While a slot is awaited, the cleaner does not free a segment with no footer and a silent replica.
- A copy of a tail has 40 bytes less in each segment.

## What was still open

This was [fixed the next day](wiped-segment-loses-writes.md).

A recovery cannot wait when it is unsure. Every node has spares, so one dead server would stop the recovery of any node. It therefore misses the last writes of a dead node if a whole
segment, footer included, is zeros on one server while the other is away. `a_recovery_waits_for_the_other_replica_of_a_segment_that_is_all_zeros` shows it, and is expected to fail.
A catch-up is fooled in the same way by the log of a node that is no longer a member, which `a_stale_table_does_not_catch_up_on_the_blank_replica_of_a_node_that_has_left` shows.
That half would be cured if a recovery had blank segments sealed and not kept, which takes a new proposal.

Writing a footer to each spare was weighed, and not built. It is not enough: a node and a server that die together just after an allocation leave a spare without one, and the recovery would wait with no damage at all.
The map would also have to record that a spare has its footers, before the first append.

We tried once to show it on real processes, by zeroing a paused steward's open segments and then killing it. No key was wrong, probably because its writes had already reached the tables.
