# Two `wake` callbacks that panicked left other callers waiting

Date: 2027-01-07

A tester of the library had the `wake` of two pipelines panic. Half of 16 other threads waited for ever, and the status stayed `Serving`.

The first panic stopped the node, as it should. While the node ended its jobs it ran the second `wake`, outside any `catch_unwind`, and the remaining
jobs were dropped with no result. The fetchers and the thread that ends abandoned writes had the same fault.

The mailbox, which is the only caller of a `wake`, now catches the panic. A running node stops once it has delivered the rest.

The test is `wakes_that_panic_while_the_node_stops_leave_no_caller_waiting` in `crates/client/tests/without_cluster.rs`. The fix has no cost to speak of.
