# Two of three coordinators were both called safe to stop

Date: 2027-01-07

A tester of the coordinators drained both followers, one right after the other. Both commands succeeded, and with both stopped nothing was served.

Each coordinator counted the others by their last roll call, up to 60 ms old, or 500 ms for one that had hung. It set its own flag only afterwards.

It now shows as drained first, and then believes only answers to roll calls that it sent later (`drain.rs`). Of two drains at once, at least
one so sees the other. A refused drain takes its flag back. An entry in the log would also order two drains, but would need a second entry to undo it at
each restart, and would say nothing of who is alive.

A second tester showed that a majority that serves is not enough. The other two may be cut from each other, or the nodes may still have the list from before a
replacement. Each answer now says which coordinators and members its giver hears, and whether it reaches the pool. Those conditions pass by themselves just after a
restart, so the command keeps asking for its 5 s before it fails. The cut was checked only with the tester's script.

The tests are `a_drain_is_refused_while_a_node_needs_its_lease`, `two_drains_at_once_do_not_count_on_each_other` and `a_drain_does_not_count_on_one_that_has_just_hung`, in
`crates/coordinator/tests/processes/leadership.rs`.

A drain takes one more round trip, or up to 0.9 s if it is refused because another is silent. Two at the same moment may both be refused.
