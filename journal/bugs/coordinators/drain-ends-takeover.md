# A drain ended a pending takeover

Date: 2027-01-07

Found by a tester of the fixes to takeovers.

## How it showed

One site was cut off and ran on with two coordinators, two of four servers and a node. Those coordinators were replaced, and the operator drained a far server that held nothing yet. Both sides then acknowledged writes, in 2 runs of 2.

## The cause

A takeover ends once it has marked most of the pool. A drained server that holds nothing leaves the map at once, even if it is down, so the rest became that majority. `remove` and `accept-loss` had each got a guard, and `drain` had none.

## The fix

`drain` of a server is refused while the log may be a fork (`leader/requests.rs`). A server that was already draining when the takeover began could still leave the map, which was [fixed later](earlier-drain-ends-takeover.md).

## The test

`newcomers_neither_add_nor_remove_their_way_to_a_majority_of_the_pool` now also asks for a drain.

## The cost

No server can be drained until the coordinators have checked their map against the pool.
