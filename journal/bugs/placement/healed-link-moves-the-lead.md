# A link that healed moved the lead, and got a node evicted

Date: 2027-01-07

Found by the simulator, with seed 6357.

## How it showed

Some links had been cut for 7 s, and one node was left out. Half a second after they healed, the lead moved and the new leader evicted another node.

## The cause

Coordinators compare how many nodes they hear, and counted links. A link that healed delivered the renewals that it had held, although its node had long dialled a new one. So one follower heard five
nodes of four, and was handed the lead. It had its own view of who was in the group, and acted on it before the last link between nodes was back.

## The fix

Members are counted once each. Only nodes that have not joined are counted by link.

## What lost

The first guess was that the old link's reports of what the node reaches had overwritten newer ones. They had, but the other end still reported the cut, so that changed nothing.

The first fix kept renewals by member. A node that rejoined then counted up to three times, as its old life, as a stranger and as its new life, and the test with forty nodes caught that.

The seed was found by a search after the simulator's watch over cut links was made longer. It used to stop when a second server was given up, and now waits for the cluster to settle again and checks that group too.
Seed 88501, which once settled 2.1 s after its cut, passes and is now a test. Which change made it pass was not traced.

## The test

`a_node_that_is_heard_on_two_links_does_not_move_the_lead` runs that seed, which fails without the fix.

## The cost

None.

A reader of that change noted that the simulator's excuse for a second server, which now begins at 1.5 s, does not check that repair had emptied the first, and probes no key while it waits.
