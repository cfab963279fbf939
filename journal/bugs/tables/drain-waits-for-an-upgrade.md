# A drain neither ended nor was refused in a stalled upgrade

Date: 2027-01-10

An independent test of upgrades found it.

## How it showed

One of five memory servers died as 0.2.0 or 0.3.0 was replaced. A `drain` of another had not ended after 45 s.

## The cause

A former table is rebuilt only from both its replicas, and a log without footers is recovered only from both. Until the absent server is back or given up, nothing of those shards can leave any server. The leader only counted what was left.

## The fix

The leader refuses a drain while a shard waits like that, and says what to do (`stalled_upgrade` in `control/src/leader/requests.rs`).

## The test

`tools/known-issues/cases/drain_waits_after_an_upgrade.py`

## The cost

The refusal also covers a server that has nothing of those shards. A drain that had begun stays in the map, and goes on once they can move.
