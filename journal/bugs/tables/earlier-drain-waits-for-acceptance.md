# A drain that began before an upgrade waits for `accept-loss` (open)

Date: 2027-01-10

A sweep of the simulator found it, with seed 400936 and `--damage-tables`. It has not been tried on real processes.

## How it showed

One memory server died, another was drained, and the cluster was upgraded before the first came back empty. The drain had not ended 30 s later. No answer was wrong.

## What is known

Two shards were left with one former table each, so they awaited `accept-loss`. Neither table was on the drained server, but it had the only replicas of two old segments.
Cleaning rounds took those as victims and gave them back, again and again. The one survey that was read from a steward of such a shard counted old segments as full.

A new drain is [refused](drain-waits-for-an-upgrade.md) in this state, but one that had begun stays in the map. In a short script, it ends once the loss is accepted.

## What is not known

Whether those segments could safely be copied as they are, and whether `status` tells the operator why the drain waits. No fix has been tried.

## The test

`a_drain_ends_while_a_loss_awaits_acceptance` in the simulator's `upgrades.rs` is expected to fail. Its script failed with 13 of 24 seeds.
