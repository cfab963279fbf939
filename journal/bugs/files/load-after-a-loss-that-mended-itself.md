# After a loss that mended itself, `load` brought a ledger's erased keys back

Date: 2027-01-10

Found by the last run of the scripts of old bugs.

## How it showed

Two of six memory servers restarted, and `status` showed a loss. A second later, the operator loaded an earlier dump with `--if-absent`. It succeeded, and all 2,000 budgets that had been erased since the dump existed again.
`accept-loss` then said "Nothing is lost". It showed in 15 of 143 runs on crowded cores, and in 7 of 143 on 3378c6c9. In the others the load was refused, as it should be.

## The cause

`load` left a ledger's keys out only if the dump was of another era, and only `accept-loss` begins one. The loss had ended by itself, so the cluster was just like one that had lost nothing. The test shows the same result with no fault at all.
We think that the two servers shared only tables, which their owners wrote anew. That was not checked, and the fix does not depend on it.

## The fix

`load` also leaves the keys that a ledger has followed out of a dump of the present era, unless it is given `--ledger-keys`. The summary and its notes say how many.
With `--if-absent`, which is the manual's step after a loss, it succeeds. Without it, the operator may mean to set those keys back, and no `restore` will follow, so it stores the other rows and fails.

The first case then held in 60 of 60 runs on crowded cores. In 5 of them the loss had ended by itself.

## What it leaves

A dump from before the ledger's own past is stored whole, since nothing else has those values. That is how a backup fills a new cluster whose ledger is new too.
Nothing tells a second load of that dump from the first, so a second one brings deleted keys back, as any other file does. The manual says so.

## The test

`a_dump_of_the_present_era_undoes_no_spend_or_delete_unless_it_is_told_to` in `crates/cli/tests/operations/ledger/loading.rs`. The other test there holds the fix to its bounds.

## The cost

A program that sets a ledger's keys back from a dump must now pass `--ledger-keys`.
