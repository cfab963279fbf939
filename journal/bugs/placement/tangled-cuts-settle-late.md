# Tangled cuts can settle late, or evict a node as they heal

Date: 2027-01-07

Found by the simulator, once [its check of cuts was strict again](cuts-settle-late.md).

## How it showed

- The script of `the_lead_stays_with_the_coordinator_whose_group_reaches_all_data` passes its own six seeds, but 7 of 300 change their arrangement after the 2 s.
- Seed 883 with `--damage` evicts a node because links healed.

No answer was wrong in either.

## The cause

In the one late run that we traced, a server came back up while two of three nodes were still cut from it, and went down again too late.
In seed 883 a recovery waits for a server that is cut from every node. It ends as the links heal, while no node counts as fit yet, so shards go to nodes that the leader still takes for cut off.

## The fix

As the links healed, the nodes that had been cut off reached that server first, and so became the group. All of them were still on trial, so nobody was fit, and with no fit member the shards were dealt to all.
The members of the last group now stand in while no steward is fit, as they already did while there was no group.

The late settling has not shown since [repair copies segments](../../design/space/twins.md#what-it-changed-in-the-tests). Nothing was changed for it.

## The tests

`those_cuts_always_settle_in_time` and `a_recovery_that_waited_for_a_cut_server_gets_nobody_evicted` in the simulator.
