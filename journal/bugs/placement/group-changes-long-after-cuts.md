# The group changes again long after a tangle of cuts (open)

Date: 2027-01-10

Found by a sweep of the simulator, in one of 1,875 seeds with `--freeze` and none of 10,000 without.

## How it shows

In seed 600235, twelve nodes are each cut from some of four memory servers and from some other nodes. About 12 s into the run, the leader gives one server up for another, and evicts two more nodes.
The simulator allows one such change, soon after a repair, and this is not that. No answer was wrong, and the failure needs no freeze.

## The cause

It was not traced, and no fix was tried.

## The test

`a_group_stays_as_it_is_under_a_tangle_of_cuts_from_the_pool` is expected to fail. It has that seed's plan, which fails with all of 24 other seeds for the dice.
