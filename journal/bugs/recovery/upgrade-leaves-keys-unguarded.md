# An upgrade before a restore left lost keys unguarded

Date: 2027-01-09

Found by reading the code of the guard.

## How it showed

It was not run on real processes. After 0.4.0's `accept-loss` and an upgrade, the map had no guard, so an increment could make a lost budget from nothing.

## The cause

Only an accepted loss raised the guard, and 0.4.0 had none.

## The fix

When a cluster takes the new rules, it guards the prefixes of each ledger that is older than the last loss, unless they have been restored since. A ledger that 0.4.0 had dropped from the map is not covered.

## The test

`an_upgrade_guards_the_keys_that_are_lost_and_not_yet_restored` in `crates/control/src/state/feed/restores.rs`.

## The cost

An operator who chose not to restore under 0.4.0 must run `accept-loss --no-restore` after the upgrade.
