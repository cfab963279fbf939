# A node exited if the coordinators' names did not resolve yet

Date: 2027-01-09

Found by an independent test of maintenance.

## How it showed

Processes may start in any order, but a node that started before the coordinators' names existed ended at once.

## The cause

A node gives out its address that faces the coordinators, and looked for a route to them only once.

## The fix

`hotshard node` and `hotshard ledger` log what they wait for, and look again twice a second. `Store::join` must not block a bidder, so it still returns `JoinError::NothingToAdvertise`.

## The test

`ports::nodes_and_ledgers_wait_for_the_names_of_the_coordinators` in `crates/cli/tests/operations`.

## The cost

A list in which every name is misspelt gives a warning and a wait, in place of an exit.
