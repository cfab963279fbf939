# A wrong time outlives the correction of the clocks (open)

Date: 2027-01-07

Found by a tester of the fixes for a full pool.

## How it showed

While one of two servers was paused, wall clocks were a day ahead for 3 s, and an expired key was read. After the clocks were set right and every node restarted, a key that was set to expire an hour later was gone at once, and one with `PX 500` stayed.

## The cause

With no room to log a delete, a node has the coordinators record a time that has passed for everyone. That time only rises.

## The fix

None yet.

## What lost

A draft let a node propose to take the time back once the log had room and a clock that is not behind was over 60 s short of it. It was never run, and so was left out. It must not revive a key that was called expired and has no delete yet.

## The test

`tools/known-issues/cases/clock_step_outlives_its_fix.py` is expected to fail.

## The cost

None yet.
