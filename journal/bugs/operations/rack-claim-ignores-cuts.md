# `survives_rack_loss` ignored cuts between coordinators, and nodes that were left out

Date: 2027-01-10

Found by an independent test that checked a record of requests under cuts.

## How it showed

The two coordinators that did not lead were cut from each other. `status` said that any rack could be lost. The leader's rack then died, and nothing was served, in 3 of 3 runs.
In a variant, the only stewards outside one rack were left out of the group, and still counted.

## The cause

`racks.rs` counted the coordinators' labels and the nodes' links to them, but not their links to one another. It counted every live steward.

## The fix

The leader notes from their gossip when each coordinator last heard each other one. One of those that would be left must be in touch with a majority of all. A link counts for 1.5 s, so that a busy moment changes nothing.
A steward that cannot serve does not count.

## The test

`racks::coordinators_that_are_cut_from_each_other_do_not_survive_the_third_ones_rack` and `racks::nodes_that_are_left_out_help_to_survive_no_rack`. Both failed before the fix.

## The cost

None.
