# A load fills a crowded pool while a node is away (open)

Date: 2027-01-07

Found by a tester of the fixes for a full pool.

## How it showed

A load waited at `Crowded`. One of three nodes was restarted, the load was let in meanwhile, and afterwards overwrites got `OOM`. Version 0.2.0 has it too.

## The cause

The limit in `crowding.rs` counts the stewards that are present, so it rises while one is away.

## The fix

None yet.

## The test

`tools/known-issues/cases/node_away_lets_load_fill_pool.py` is expected to fail.

## The cost

None yet.
