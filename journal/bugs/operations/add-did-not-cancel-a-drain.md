# `add` did not cancel a drain that `drain` still waited for

Date: 2027-01-09

Found by an independent test of maintenance.

## How it showed

`add` reported success while `drain` ran in another terminal, and the server was taken out of the pool all the same.

## The cause

`drain` followed its progress by repeating the request that begins a drain, so it began another within 20 ms.

## The fix

It now asks for the drain only until the map shows it. After that it only follows, and fails if the drain is called off. A server that has had SIGTERM asks for its own drain in the same way, so `add` of one is now refused.

## The test

`operators::add_calls_off_a_drain_that_an_operator_still_waits_for` in `crates/control/tests/cluster`.

## The cost

Admin commands have two more requests. An `add` in the first 20 ms of a drain can still be overtaken.
