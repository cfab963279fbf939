# A node that is left out keeps the shards that await `accept-loss` (open)

Date: 2027-01-10

A sweep of the simulator found it, with seeds 430303, 430320 and 430354, each with `--racks --damage-tables`. It has not been tried on real processes.

## How it showed

A rack was lost around an upgrade, and later some links between nodes were cut. The node that was left out of the group still had shards seconds later, though the promises say that it loses them. No answer was wrong.

## What is known

Only 430354 was traced. The node handed over its converted shard within a second. The shard that it kept had one former table, and so awaited `accept-loss`. The leader sent no advice to move that one.
Such a shard is refused with `DATALOSS` wherever it is.

A short script needs no racks and no damage: one server restarts in the upgrade, and one link is cut. It passes if the loss is accepted before the cut.

## What is not known

Whether the other two seeds have the same cause, though they shrink to the same kinds of fault. Nor is it known whether the shard moves if the loss is accepted during the cut. No fix has been tried.

## The test

`a_node_that_is_left_out_gives_up_shards_that_await_acceptance` in the simulator's `upgrades.rs` is expected to fail. Its script failed with 17 of 24 seeds.
