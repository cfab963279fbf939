# Two cuts in a row stalled a shard for over 2 s

Date: 2027-01-07

Found by a tester of histories.

## How it showed

A node was cut from the memory servers, and 1.3 s later another from the other nodes. Some keys were not served for 2.7 to 2.9 s. Other pairs of faults gave untouched nodes' clients `UNKNOWN`.

## The cause

Leaving a cut node out took 1.5 s: suspicion, confirmation, and then its lease. The first node's shards were dealt to the second before its cut was reported, and the wait began again.

## The fix

First, a node that is left out still hears the coordinators, so it now gives its lease up when it sees its eviction in the map, as a node that leaves does. One cut then
stalls its shards for 1.0 to 1.1 s, and the cuts 1.3 s apart are two such stalls.

Cuts that are closer still add up. In one run each on a busy machine, 0.7, 0.9 and 1.0 s apart gave 1.72, 2.01 and 2.11 s, the last two with 11 and 5 `UNKNOWN`. Three cuts 0.9 s apart gave 2.93 s.

So three more changes followed.

- A cut that stalls shards, which is one from a peer or from the pool, is confirmed 150 ms sooner. One cut now stalls for 0.85 to 0.99 s, and five pairs 0.7 to 0.85 s apart stalled for 1.62 to 1.77 s.
  A node that misses only some servers keeps the longer wait. Its shards still serve, and under overload the nodes report a dead server up to 600 ms apart.
- A recoverer that reports a cut from the pool is replaced at once. That evicts nobody, so it needs no confirmation.
- For 5 s after a recovery, a write is sent again only if it has 1 s left to wait for another. It was first refused while it was still parked, which a test of stalled jobs rightly caught.

A chain of three faults that each hit the next steward can still stall a shard for over 2 s in all. No detector can bound such a chain, since each fault begins when the one before is dealt with.
Each request still ends in time, and the promise on cuts counts from the last one.

Checking an heir's links just before the deal was considered. It leaves a window of its own, and adds a report's delay to every failover.

The shorter wait caused one new failure, in the simulator. Links healed one by one, and a steward was evicted in favour of a node that had regained the servers but not yet its peer.
Such a rival now has to wait for the time that redialling takes.

## The tests

`a_member_that_is_being_evicted_gives_its_lease_up_and_says_so`, `one_that_gives_its_lease_up_is_evicted_before_that_would_run_out`,
`one_whose_cut_stalls_its_shards_is_evicted_in_under_half_of_the_time_allowed` and `a_steward_is_not_evicted_for_a_node_whose_links_are_coming_back`.
`two_cuts_in_a_row_leave_no_write_of_other_nodes_unknown` fails without the three changes together, and `a_chain_of_cuts_leaves_no_write_of_other_nodes_unknown` without the last alone. No test isolates the second.

## The cost

A node that is left out stops answering its own callers up to 500 ms sooner. A link between nodes may be silent for 750 ms, and no longer 900 ms, before one is evicted.
Writes that have waited over 0.8 s for a failover get `TRYAGAIN`, where they used to be sent to the new steward.
