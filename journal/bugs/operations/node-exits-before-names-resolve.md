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

## The library, 2027-01-10

`Store::join` now succeeds too. With no route yet, the node listens on all addresses, of both families if the host can, and gives out its own end of its first link to a coordinator.
It cannot apply to join before that link exists, so nothing waits for longer. The commands' own wait is gone, since they use the same code.

`a_node_starts_before_the_names_of_its_coordinators_resolve` in `crates/client/tests/without_cluster.rs` tests the start, and `tools/known-issues/cases/join_before_names_resolve.py` the joining.

Such a node listens more widely than one that found its route at once, though only with a secret. With a misspelt name, `load` and `dump` now fail only after their wait to join, as they do without a secret.
