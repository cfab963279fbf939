# A node that had waited for an heir quit in the middle of its hand-over

Date: 2027-01-09

CI found it, and an independent test of unsteady tests traced it.

## How it showed

`last_indexes_pass_from_node_to_node_and_the_last_node_waits` failed in 1 run of 38 with eight at once. The last node logged "stopped without a hand-over", and had to be evicted.

## The cause

`leave` asked for a drain, waited a second, and then looked whether it held a last index. If an heir came in that second and took those indexes, the old refusal
was paired with the new status, and the node gave up while its other shards were still moving.

## The fix

An attempt ends the hand-over only if the node was free to stop, in the same life, before it, right after it and after the wait (`cli/src/serve/node.rs`).
The node must itself say that it is only leaving, so a status from before it took the order counts for nothing.

## The test

`a_refusal_from_before_the_last_index_moved_does_not_end_the_hand_over`, in that file. The script that first showed the bug depends on a race, and once held without the fix.


## What it costs

A node whose last index has just moved stays for one more attempt.
