# A coordinator did not start unless it could list its folder's parent

Date: 2027-01-09

Found by an independent test of the settings.

## How it showed

With a parent of mode 711, it ended with "Permission denied", though it owned its folder.

## The cause

It opens the parent to sync it, so that a new folder outlasts a power cut.

## The fix

A parent that may not be read is passed over, as the ledger does.

## The test

`settings::a_coordinator_needs_only_to_pass_through_the_parent_of_its_folder` in `crates/cli/tests/operations`.

## The cost

None.
