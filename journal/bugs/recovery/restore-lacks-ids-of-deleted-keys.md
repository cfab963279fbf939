# After `restore`, a spend on a key that was deleted in a gap was charged again

Date: 2027-01-10

It was listed in the README with no test.

## How it showed

A budget was charged and deleted, and then a ledger began. After a loss and a `restore`, the repeat of that spend was taken for a new one. Once the budget was set again, the repeat was charged. A new cluster did the same.

## The cause

A tombstone keeps a key's ids, but no scan finds it. `restore` marked only the keys whose values had come through a gap, and its end lifted the refusal of lost ids from all other keys.
A deleted key of which the feed had some ids, from before the gap or of a spend that was refused after it, counted as having them all.

## The fix

Once a scan has followed a gap that can still hide ids, a key with no change since then lacks ids, whether it has a value or not.
The ledger cannot name the keys that it has never heard of, so the run notes in the map that it lacked ids. For one span, those of its keys that were given none refuse all.

An independent test of that fix found that a second run with `--replace` cleared the marks, since the ledger's next scan had hidden the earlier one. A run now inherits that the one before it lacked ids, and then clears no mark.

Two other ways were weighed, and not built. Leaving the whole selection unrestored does nothing in a new cluster, which has no marks, and would close busy keys whose ids are all there.
A scan of tombstones would name the keys, but needs a new kind of request.

## The test

`no_spend_from_a_gap_is_charged_again_although_its_budget_was_deleted_there` and `a_new_cluster_refuses_the_ids_that_a_gap_may_hide_until_they_would_be_forgotten` in `crates/cli/tests/operations/ledger/restoring.rs`,
and `a_key_that_a_scan_did_not_find_may_have_been_charged_in_the_gap` in `crates/ledger/src/tests/restoring.rs`.

## The cost

If a loss comes within about 70 s of a gap, new keys and those with no recent ids refuse ids for about 65 s after `restore`. A second loss within that time is such a case.
A run in the map has one more field, and so has the step that ends it.
