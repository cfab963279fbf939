# `/metrics` had a series twice after a node restarted

Date: 2027-01-09

Found by an independent test of the metrics.

## How it showed

The leader's page had `hotshard_cluster_node_late` twice for one node, which OpenMetrics forbids.

## The cause

For a moment the map has both lives of a node, and the label is their address.

## The fix

Labelled gauges are kept in a map, in which the later life replaces the earlier.

## The test

`two_lives_of_a_process_make_one_series` in `crates/metrics/src/samples.rs`.

## The cost

None.
