# A rolling restart made a pool with room `Crowded`

Date: 2027-01-07

Found by a tester of the core.

## How it showed

Live data stood at 988 MiB. While nodes were restarted one at a time, `status` gave up to 1,468 MiB, and new keys got `OOM`.

## The cause

A shard that moves during a cleaning round is walked by both its stewards, and the leader added surveys up without knowing which shards they covered. A comment said that a survey only guides the
choice of victims, which had stopped being true.

## The fix

A survey names its shards, each with its live bytes, and the leader counts each shard once. That also holds for whether a round's surveys are complete.

## The test

`a_shard_that_two_stewards_walk_counts_once` in `crates/control/src/stock/survey.rs`, which fails if the second report is added.

## The cost

About ten bytes for each shard in a survey. The figure for each *segment* can still count a moved shard twice, which makes that segment look a worse victim for one round.
