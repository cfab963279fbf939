# After a gap and a top-up, a restore let a spend be charged twice

Date: 2027-01-10

Found by an independent test of the ledger.

## How it showed

A spend emptied a budget during a gap, and the budget was then topped up or set. After a restore the spend's repeat was charged again.

## The cause

The ledger took a key that was set, deleted or raised from zero for one with no past. But ids outlive all of those, and an expiry too.

## The fix

The steward adds a note to such a change if the key has ids. Only without it does the key count as new. Doubting every key would have refused all spends for a minute on budgets that a new ledger had seen from their start.

## The test

`restoring::no_spend_from_a_gap_is_charged_again_although_its_budget_has_started_anew`.

## The cost

About 15 bytes in the feed for such a change. 0.4.0 wrote no such notes, so for its blocks the old guess stands, for one span after a gap.
