# The manual's replacement of a majority never ended at former addresses

Date: 2027-01-10

An independent test of the operator's tools found it.

## How it showed

Two coordinators had once been moved with `replace`. Their hosts died, and the operator followed "Replacing a majority" with the first two hosts again. No leader was elected in 36 s, in three of three runs. With unused addresses they served.

## The cause

A folder remembers each address that `replace` moved an id away from, and dials the newer one instead (`lineup::follow_moves`). That is what lets a coordinator with an outdated list find the others.
A list that has gone back to such an address looks exactly like an outdated one. Only `replace` says which it is, and the recipe had no such step.

## The fix

The recipe has the step. The coordinators are unchanged, so an operator who skips it still waits, and `status` still names the dead address without saying why it is dialled.
We did not let `--vouch` forget the moves, since a survivor may be vouched for with a list that is outdated.

## The test

`a_majority_can_be_replaced_at_the_addresses_that_it_once_left` in `crates/coordinator/tests/processes/majority.rs` follows the recipe.
It passed 40 of 40 runs, eight at once on four cores, and fails without the step.
