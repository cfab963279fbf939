# Replaced coordinators committed an entry on waking, before the pool could object

Date: 2027-01-07

## Who found it, and how it showed

A review noticed that `a_majority_that_runs_on_commits_nothing_once_it_is_replaced` had lost the half in which the old leader gets an operator's request. Restoring it led to this.
All three coordinators are paused and replaced by copies of their folders. They wake, and with 60 ms to the memory servers they committed a `remove` in one run of two.

## The cause

An entry needs no [stamp](restart-with-one-down.md) if all the others have stored it and the pool has had 45 ms to answer. After a pause the links to the servers are closed, and opening them can take longer than that.

## The fix

A coordinator takes the others' word only if it has ended a round of visits that began in the last 3.5 s, which is the least that a takeover takes (`has_slept` in `coordinator/src/era.rs`). The round may have failed, so coordinators that are cut from the pool go on as before.

## The test

`stamps::a_majority_that_wakes_waits_for_a_slow_pool`. It depends on a race, so it does not fail every time without the fix.

That was [not enough](woken-majority-gave-up-on-the-pool.md).

## What it cost

After all coordinators were paused while the pool is silent, the first commit takes up to 2 s longer.
