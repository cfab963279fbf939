# With memory servers of 0.2.0, a frozen steward applied writes after `UNKNOWN`

Date: 2027-01-07

Found by a tester of the fix for frozen nodes.

## How it showed

The memory servers were of 0.2.0, and the coordinators were paused. A steward was frozen with its clocks past the deadlines of 40 writes. 15 to 22 of them applied after a read had found the old value.

## The cause

A steward learns of a freeze from the clocks that come with its proofs. Older servers show none, and their answers still counted as proofs. Direct reads had the same gap, since they rest on a pair lease and on the clock of the table's server.

## The fix

Two servers of which neither shows a clock give no proof, so the coordinators are asked. A table on such a server is read through its steward.

The tester's script now ends in its set-up with "no key was read as old", as its control always did: the steward answers no read until a coordinator is back.

## What lost

| Option | Why not |
|---|---|
| Leave it, since it ends with the upgrade | That is what we did at first. But draining twelve servers takes hours, and the answer is wrong. |
| Have the leader write its clock into the old servers | A leader that is paused looks like a witness that was frozen too. |
| Ask for the time only while a write is in flight | A busy steward always has one. |

## The test

`servers_without_a_clock_hide_no_freeze` and `sabotage::shown_clock` in the simulator. The second shows that the first fails without the rule.

## The cost

Until the memory servers have been restarted with the new binary, each request waits for a round trip to the coordinators, who get up to 1,000 renewals a second from each steward. No lookup is direct meanwhile.
