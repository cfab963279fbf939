# A thawed steward could put an old slot over its heir's damaged one

Date: 2027-01-07

Found by the engineer who fixed [the same mistake in the judge](thawed-steward-ruins-slots.md), by reading the code. It was not shown on a running cluster.

## How it would show

A steward is frozen with its clocks while a write-back is on its way, and is evicted. Its heir changes the key, and that slot is then damaged. The old steward thaws, its swap finds the damage, and it puts its own slot there.
That passes its check, so the table gives an old value.

## The cause

`follow_up` replaced a cell beyond correction whenever the lease held, which goes by the clock that had stood still. A cell that could be corrected to any earlier version was replaced even without the lease.
Half of all noise can be corrected, and half of that looks earlier.

## The fix

The swap is sent again at once only if the cell has the very version before its own. Anything else waits for a proof from after the swap's answer (`steward/log/write_back.rs`).

The other writes to the pool were checked too:

| Write | What guards it |
|---|---|
| The swap from zeros that went ahead of an insert into an old table | Nothing did, so a late one could make a wiped slot an unused one. It is gone, and such an insert takes a proof. |
| A new cluster's unused slots | The shard takes no write until no such swap can arrive. |
| The judge's mends | A proof. |
| Replay and catch-up | Versions. They leave or ruin what they cannot read. |
| Appends, footers, drafts, copies of tails and mends of records | They go to memory that is not used again until the node is fenced and has no connection. |

None of those relies on a clock.

## The test

`damage_is_replaced_at_once_only_if_it_is_of_the_slot_before`, beside the code.

## What it costs, and what it does not cover

One more round trip for a write-back that meets worse than a flipped bit, and two more for an insert into a table that an upgrade has yet to reach.

A swap that is delayed after its proof can still land, if the heir has mended the slot and the very same damage has come back. Only zeros are likely to.
