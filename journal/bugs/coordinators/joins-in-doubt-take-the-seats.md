# A leader in doubt admitted nodes that it could not tell

Date: 2027-01-07

Found by CI, on an idle machine.

## How it showed

Two tests of takeovers never got a node in after their links had healed. The map had 511 members, of which none renewed. Both tests had passed on a loaded machine.

## The cause

A leader that [cannot yet vouch for its map](blind-start.md) sends it to nobody, and closes a node's link instead. But it still admitted each node that asked. The tests' node then asked again under a new name,
every few milliseconds, and took all the seats in the 3.5 s that a takeover waits. A real node asks only a coordinator that says it leads, so it would seldom do that.

## The fix

A coordinator in doubt ignores requests to join (`desk/mod.rs`).

## The test

`newcomers_neither_add_nor_remove_their_way_to_a_majority_of_the_pool` now asks 20 times during the takeover, and counts the members.

## The cost

None. We did not look into why the leader evicted none of those members in 30 s. It seems to evict nobody while it hears no member at all.
