# `remove` gave up last replicas without being told to

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

Of three servers one was paused, and another crashed. `hotshard remove` of the paused one, 0.1 s later and without `--lose-data`, exited with 0. About 30% of the keys then answered `DATALOSS`.

## The cause

The same as when [`accept-loss` said that nothing was lost](../recovery/nothing-is-lost.md), whose fix had not been carried here. The leader counted on the replicas of a server that its map still had as up.

## The fix

The leader probes every server at the first request, and removes none until all the others that are up have answered since. By then a crashed one is down, and the request is refused.

## The test

`operators::a_server_is_not_removed_on_the_strength_of_one_that_has_just_crashed` in `crates/control/tests/cluster`, which fails without the fix.

## The cost

One round of probes. A leader that cannot reach another server lets `remove` time out.
