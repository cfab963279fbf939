# A spend during `accept-loss` let lost ids be charged again

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

Servers and nodes lost power, and the manual's restore was followed while a bidder went on spending. After `load --if-absent`, the repeat of a spend from 6 s before was charged
again on 200 of 200 budgets. With no spend during the command, all 200 were refused with `DATALOSS`.

## The cause

A key without a record [refuses ids after a loss](repeat-after-loss.md), going by the map's time of the accepted loss. When only tables were lost, the leader told
their stewards to take them for empty, and the map got that time only when the new tables were adopted. In between, a write found no record and no accepted loss,
and logged a record that claimed to know all of its key's ids.

## The fix

The acceptance goes into the log first, by the step that begins a round for lost segments, and a steward gives nothing up until its own map shows it.
A chunk of ids that is absent while lost slots are being deleted also counts as possibly lost, which had the same gap.

## What lost

The tester's suggestion was to make the two places that look for lost ids also look at the steward's own flag. Ordering the two events covers every reader of that time, dumps included.

## The test

`spends_that_come_while_a_loss_is_accepted_do_not_hide_the_lost_ids` in the operations tests. Without the fix a repeat leaves 998 where the first reply was 999.

## The cost

`accept-loss` takes one more turn of 100 ms when only tables are lost.
