# `restore` vouched for ids that it did not have

Date: 2027-01-09

Found by an independent test of the ledger, and one of power cuts.

## How it showed

Repeats were charged again after a successful `restore`: with a short retention, with a longer `--remember-ids`, after a step of the ledger's clock, after damage to the feed's log, and after a second loss within a minute.
Where ids did not fit on their steward, `restore` failed and left all keys closed.

## The cause

`restore` took what blocks there were, for a span from its own flag and the wall clock, and then lifted the refusal of lost ids for all keys. Nothing compared the values with the ids. The file `synced` was itself never synced.

## The fix

The ledger counts its own running time, and takes the span from the ids. It keeps a block until they are forgotten. A key whose value has come through a recent gap, or is ahead of the feed, or whose ids do not fit, is restored with a new mark of lost ids. `synced` is synced.

## The test

The first three tests in `crates/ledger/src/tests/restoring.rs`. `a_key_whose_ids_do_not_fit_is_restored_and_refuses_them` runs on real processes. The sync of `synced` was checked only by the original case, which needs a loop device.

Two losses within 25 s, under spends, gave 8, 0 and 10 extra charges in three runs of 0.4.0, and none in three runs with the fix.

## The cost

A second sync for each block. The feed can exceed `--retention-size` by the changes of one span. A key that may lack ids refuses all for about 65 s, even those that the ledger has. The folder has format 2.
