# `status` said healthy while no node had a lease

Date: 2027-01-10

Found by an independent test that checked a record of requests under cuts.

## How it showed

All stewards were cut from two of three coordinators. Every request got `TRYAGAIN`, and `status --check` succeeded, in 7 of 7 cuts. With one steward cut, `status` named it.

## The cause

A node was a problem if the leader did not hear it, or if it was left out of the group. The leader heard them all. And nobody is left out while there is no group, since that would evict everyone.

## The fix

`Group::hindrance` also names a node that most coordinators have not heard for 1.4 s, whether or not it is left out. Who is evicted has not changed.

Making "there is no group" a problem lost on paper. That is so for a moment whenever the leader misses some gossip, and it names no link to mend.

## The test

`left_out::a_cluster_whose_nodes_all_lack_a_lease_is_not_healthy`, which failed before the fix.

## The cost

None.
