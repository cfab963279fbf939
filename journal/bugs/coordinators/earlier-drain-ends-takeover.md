# A drain that began before a takeover could shrink the pool during it

Date: 2027-01-08

## Who found it, and how it showed

It was an untried lead from [refusing drains in a fork](drain-ends-takeover.md). A developer reproduced it in the model of the cluster: the draining server left the fork's map.
A smaller map has a smaller majority, which need not share a server with the replaced coordinators' half. We did not show the wrong answer on real processes.

A first try with real coordinators showed nothing. That server still had stale tables, which only a node can replace, and a fork serves none.

## The cause

A draining server leaves the map as soon as it is down and holds nothing. That is a rule of the state, which knows nothing of forks. It applies in the last moments of a drain, when only retired extents are left.

## The fix

The leader of a fork calls off every drain in its first entry (`call_off_drains` in `control/src/leader/servers.rs`).

## The test

`operators::a_drain_that_began_before_a_fork_does_not_end_in_it` in `crates/control/tests/cluster`, which fails without the fix.

## The cost

`drain` has to be run again after the takeover. A server that has been told to stop asks again by itself.
