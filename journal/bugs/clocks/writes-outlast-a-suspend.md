# Writes applied seconds late after a suspend

Date: 2027-01-09

## How it showed

An independent test of the hosts' clocks emulated a suspend of 5 s, in which `CLOCK_BOOTTIME` runs on and `CLOCK_MONOTONIC` does not. The rest of a pipeline of `SET`s then applied, and undid spends that had been acknowledged meanwhile.

## The cause

The Redis port kept its deadlines, and looked for pauses, on `std::time::Instant`, which is the monotonic clock. The library turned what was left of each deadline into one on the boot clock.

## The fix

The port has only the node's `Moment`, and hands it to the library as it is. `crates/redis/clippy.toml` forbids `Instant` there. `submit_by` still takes an `Instant`, which it converts when it is called.
Both clocks are read through the vDSO. The cost was not measured.

## The tests

`tools/known-issues/cases/write_after_a_suspend.py` had 8 of 8 writes apply before the fix, and has none now. The finder's script held in three runs of three.

## What is left

A node that is frozen with all its clocks still takes the commands in its socket for new: 8 of 8 in `write_after_a_freeze.py`. The node learns of the freeze from its next proof, but does not tell the port.
[writes-outlast-a-freeze](writes-outlast-a-freeze.md) has the fix.
