# With memory servers of 0.2.0, a frozen steward can apply a write after `UNKNOWN` (open)

Date: 2027-01-07

Found by a tester of the fix for frozen nodes.

## How it showed

The memory servers were of 0.2.0, and the coordinators were paused. A steward was frozen with its clocks past the deadlines of 40 writes. 15 to 22 of them applied after a read had found the old value.

## The cause

A steward learns of a freeze from the clocks that come with its proofs. Older servers show none, and their answers still count as proofs.

## The fix

None yet. It ends once the servers have been restarted with the new binary. Such an answer could count for nothing, so that the coordinators are asked, but every request would then wait for them until the last server is upgraded.

## The test

The case `old_servers_hide_a_freeze`.

## The cost

None yet.
