# A cluster could settle late under lasting cuts, and the simulator excused it

Date: 2027-01-07

A checker of changed tests found that the simulator took any second server that went down from 1.5 s after a cut for an allowed step. It did not ask whether repair had made that possible, and probed no key meanwhile.

## The check

Every node is now asked for every key 0.5 s after the cut, and one must have them all by 2 s. A later change is allowed only if a server was down already, some data lay only on the servers that end up down until
repair moved it, and the last change came within 2 s of that. Every key is probed every 100 ms meanwhile, and then the whole watch begins again, until one passes with no change.

The first version failed a seed in which the simulator itself held a probe's fetcher off its core for 1.4 s. Probes are now spared that.

## What it found

- With 24 nodes, three were evicted 2.4 s after the cut. A new member had reported a server because it was down, and when it was marked up, gave it 200 ms to answer. The leader took that for a link that had healed,
  and excused all who missed that server for 1.4 s. Such a server now stays reported until it answers. `a_new_member_does_not_regain_a_server_just_because_that_is_marked_up` fails without that.
- The step after repair took 2.0 to 2.1 s, since a larger group had to last for 1.4 s, and only then did the confirmation of those it displaced begin. That now counts towards the 1.4 s.
  `the_lead_stays_with_the_coordinator_whose_group_reaches_all_data` failed without it.
- Two nodes each missed a server, and those two shared no data. Both servers were proposed together only once one was down, so the second went 2.1 s after the cut, in seed 1206. That was first taken for
  too coarse a sampling in the check, but the trace showed no repair. The choice now goes on from its own result. `two_servers_that_would_be_given_up_in_turn_are_given_up_at_once` shows it.

Never giving a second server up would need no exception at all. But one node could then serve alone for as long as the cuts last, with all others left out.

## The cost

None was measured.
