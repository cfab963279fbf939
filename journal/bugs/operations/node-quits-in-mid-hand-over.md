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


## A second cause

With that fix and short pauses of its processes, the test still failed in 2 runs of 30. The drain of the last node was refused only because no other node could take its shards, with no word of its last indexes.
The leader knew of those from reports, which come every 100 ms, and the giver could be gone before the heir's next one. An heir now waives the bequest of a last index only after a report has named it.
`an_heir_reports_a_last_index_before_it_lets_the_giver_go` in `steward/shard/custody.rs` tests that.

That was not enough, since a leader that has just been elected has no report at all. The refusal of the last node's drain now goes by the map,
which `a_leader_with_no_report_yet_names_the_last_indexes_of_the_last_node` tests.

## Repeated runs

Five ran at once on four busy cores. With pauses, a random process was stopped for 50 to 300 ms, again and again.

| Code | No pauses | With pauses |
|---|---|---|
| The first fix | 30 of 30 passed | 28 of 30 |
| With the heir's report | 30 of 30 | 24 of 30 |
| With the refusal by the map | Not run | 29 of 30 |

That makes 60 of 60 without pauses. The second batch with pauses had so little CPU that healthy nodes were evicted and the lead kept changing. Four of its failures were that refusal. In one the first puts got `TRYAGAIN`, and in one `drain` did not find its node listed.

## The test's own fault

In the one failure of the third batch the refusal was right, since no last index existed. The map showed the two kills 360 ms apart, and meanwhile the stewards wrote every table to the third server.
A gap of 400 ms or 1 s between the kills gave the same failure, with all 64 tables on that server.

The test now keeps the third server paused until the map shows both losses. Its checks are the same. Pausing it only during the kills was not enough, and failed with the gap of 1 s.

## What it costs

A node whose last index has just moved stays for one more attempt, and a giver for up to 100 ms more.
