# Two cuts in a row stall a shard for over 2 s (open)

Date: 2027-01-07

Found by a tester of histories.

## How it showed

A node was cut from the memory servers, and 1.3 s later another from the other nodes. Some keys were not served for 2.7 to 2.9 s. Other pairs of faults gave untouched nodes' clients `UNKNOWN`.

## The cause

Leaving a cut node out took 1.5 s: suspicion, confirmation, and then its lease. The first node's shards were dealt to the second before its cut was reported, and the wait began again.

## The fix

In part. A node that is left out still hears the coordinators, so it now gives its lease up when it sees its eviction in the map, as a node that leaves does. One cut then
stalls its shards for 1.0 to 1.1 s, and the cuts 1.3 s apart are two such stalls.

Cuts that are closer still add up. In one run each on a busy machine, 0.7, 0.9 and 1.0 s apart gave 1.72, 2.01 and 2.11 s, the last two with 11 and 5 `UNKNOWN`. Three cuts 0.9 s apart gave 2.93 s.
No detector can bound a chain of faults that each hit the next owner. What is left to try is a shorter confirmation, which risks evicting healthy nodes, and, against the `UNKNOWN`s,
not sending a write again unless it has time for a second recovery.

## The test

`a_member_that_is_being_evicted_gives_its_lease_up_and_says_so` and `one_that_gives_its_lease_up_is_evicted_before_that_would_run_out`. The open case now has its cuts 1 s apart.

## The cost

A node that is left out stops answering its own callers up to 500 ms sooner.

The quicker eviction also brought forward a step that the simulator allows, the giving up of a second server after repair. In one test it came 1.99 s after the cut, so the
simulator took it for the settled state, and the eviction that belongs to it for a failure. The simulator now knows that step from 1.5 s on, and then watches the group that follows.
