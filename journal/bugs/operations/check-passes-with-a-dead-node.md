# `status --check` passed with a node that was dead, evicted or still starting

Date: 2027-01-09

A run of CI on crowded cores found the first two cases, and an independent test of restarts the third.

## How it showed

| Case | Result |
|---|---|
| A node was killed, and the leader stalled for 200 ms in the check. | It passed and showed the node as up, in 15 tries of 15. |
| A node was paused, and was evicted while the check waited for it. | It passed in 6 tries of 30. |
| Stewards that take 5 s to start were restarted in turn. | It passed at once each time, so all were down together. |

## The cause

The leader compared the real time since the question with the age of a renewal on its `Awake` clock, which counts a stall as 60 ms at most. And it waited only for present members.

## The fix

A renewal now repeats the coordinator's clock from the last grant on its link, and the check waits for one that repeats a time after the question.
Dating renewals by the real clock when they arrive was weighed and dropped: one that lay in a stalled leader's socket would still pass.

Each coordinator keeps a *roll* of the lives that it has seen (`control/src/roll.rs`). The check also waits for any that was evicted after the question,
and for a steward that left in the last minute, until another has joined in its place.

## The tests

The last three in `crates/control/tests/cluster/readiness.rs`, one for each case.
`the_check_fails_from_the_moment_that_any_process_stops` then passed 60 of 60 runs, five at once on four busy cores, and 60 of 60 more with pauses of 50 to 300 ms in its processes.

## What it costs

- A check takes up to two renewals, or 200 ms, where it took one.
- After a steward has left for good, the check fails for a minute, since nothing tells that from a restart. Plain `status` and the metrics do not.
- A steward that takes over a minute to start, and a node without shards, are not waited for. Their own `/ready` covers those.
