# A folder that was brought back after a refused takeover was overwritten

Date: 2027-01-07

## Who found it, and how it showed

A tester of the coordinators' stamps found it. A majority is replaced, with `--vouch` for a survivor that lags, while the pool is out of reach. The takeover is then refused, and the operator brings back an old folder, as advised.
The stale map won. The tester lost data in 3 of 4 runs. With the pool in reach from the start, the steps held.

## The cause

It came with [the check of takeovers](takeover-with-a-stale-log.md). While the takeover was pending, Raft ran and forked the log in a higher term. The returning folder compared the stamps with the fork's end, which passed by its term.
Nothing kept the fork's leader from overwriting it either.

## What was tried

A draft kept the returning folder out of Raft, and told the operator to empty the others. That loses nothing, but the manual's advice then needs a second step, in which the wrong folder is easily emptied.
Having the old log win an election does not work, since Raft cannot take back entries that the fork has committed and applied.

## The fix

A fork now counts only for the entries that it was given (`coordinator/src/takeover.rs`). It exchanges votes and entries only with coordinators that were given the same, and even its survivor serves no node.
A returning folder that has more begins a takeover of its own. Each forked coordinator empties its log once it hears from one that holds the better log, and starts again inside its process.
It notes that in its folder first, so a crash on the way leaves no snapshot of the fork behind.

The survivor's `status` now gives the reason for a refusal too.

The first version hung in its own test when all had moved. The emptied coordinators looked like a new majority, and waited for `--vouch` again.

## The test

`stamps::a_folder_that_is_brought_back_wins_over_a_refused_fork`, with the folder at the newcomer's address and at its old one.

## What it cost

Raft has a thread of its own, so that a run can end and another begin. A server that was added or removed during the refused takeover has to be added or removed again.
