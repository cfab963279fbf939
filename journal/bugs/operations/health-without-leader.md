# The last coordinator of three said that it was healthy

Date: 2027-01-07

A tester of the coordinators killed two of three. Nothing was served, and the third answered 200 on `/health`.

The check trusted Raft's last known leader, which failed pre-votes never clear. A leader now counts only for 1 s after it was last heard, or, on the leader
itself, after a majority last answered. `/health` also fails while the coordinator [may have been replaced](../coordinators/replaced-majority-returns.md).

The test is `leadership::the_last_one_left_knows_of_no_leader` in `crates/coordinator/tests/processes`. The fix costs nothing.
