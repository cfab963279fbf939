# A drain ended before the segments that are kept for a ledger had moved

Date: 2027-01-10

Found as a lead by an independent test, and traced in the code.

## How it showed

With a ledger away, `drain` reported success while the segments with its unread changes had one replica. Draining or losing another server just then could give the ledger a gap.

## The cause

A drain counted only the segments that slots can point at. Repair does the retained ones last, so the server left the map with its replicas of them.

## The fix

A drain also counts the retained segments that repair would copy, which are those that `status` counts as short of a replica. In a pool that is short of room they are neither copied nor waited for.

## The test

`a_drain_waits_for_what_is_kept_for_a_ledger_while_the_pool_has_room` in `crates/control/src/state/tests.rs`. `a_drain_leaves_two_replicas_of_what_is_kept_for_a_ledger` in `crates/cli/tests/operations/ledger.rs` shows on real processes that such a drain ends.

## The cost

While a ledger is away, a drain also waits for copies of up to an eighth of the pool.
