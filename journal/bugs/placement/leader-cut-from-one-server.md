# A server could not be added or stopped while only the leader was cut from it

Date: 2027-01-07

## Who found it, and how it showed

Both were left open by [the rules of fitness](../coordinators/unfit-leader.md), and a tester of the coordinators saw the second. `hotshard add` timed out, though two coordinators and all nodes reached the new server.
And a server that got SIGTERM ran on without a word, if the leader that missed it was otherwise as good as the others.

## The cause

Only the leader's probes add a server or hear that it wants to stop. The lead moves for a server that the map lacks, but an address that is being added is not in the log, so no follower tried it.
A server that wanted to stop counted as any other of the map.

## The fix

An operator's request already goes to every coordinator, so each now dials that address while the request lasts. Each also reads whether a server is leaving, and such a server weighs as much as one that the map lacks
(`coordinator/src/fitness/reach.rs`). The lead then moves to one that reaches it.

## The tests

`a_server_is_added_though_the_leader_is_cut_from_it` and `a_server_that_is_told_to_stop_is_heard_though_the_leader_is_cut_from_it`, in `crates/coordinator/tests/processes/fitness.rs`. Both failed before.

## What it cost

Either takes about 3 s longer than without the cut, and an election. The new leader may hear fewer nodes.
