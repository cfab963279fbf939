# A probe that a restart in turn can trust

Date: 2027-01-08

## The problem

An orchestrator restarted four memory servers in turn, killed each after 2 s of grace, and went on when `/health` said 200. Nine keys in ten were lost.
A memory server's `/health` only said that it ran, and `status` exited with 0 whatever it reported. Its `healthy` also lagged a crash by up to half a second,
which is just when a roll asks.

## Options

| Option | Why not, or what it costs |
|---|---|
| The leader writes "ready" into each region with every probe, and it lasts a while. | It is stale for that while. A server that is asked just after another was killed says yes. No length of the lease closes that. |
| The server asks the coordinators over the admin link. | It would need their addresses and their formats, and it is meant to know neither. |
| The server asks through its region, and the leader gathers evidence that is newer than the question. | An answer takes up to one period of the probe, 200 ms, and a few ticks more. Chosen. |

The first two were rejected on paper.

## What counts as evidence

- Every server that is up has answered, with its own incarnation, a probe that began after the question was read. That catches a kill, a restart and a pause.
- An entry that was proposed after the question has been applied. Probes alone are not enough: a deposed leader may reach every server while its successor has
  made tables stale. An idle leader proposes an empty entry for this.
- The map then shows two usable replicas of everything, no stale table and no mark of damage.

Questions cannot make the leader probe a server, or write to its log, more than once in 40 ms. The server's thread pays one atomic load a turn, and never waits for a lock.

A server that no cluster has claimed says no, since that is what a restarted one looks like. A new cluster still forms under an orchestrator that starts servers one by one,
because the coordinators claim each as it appears and an empty pool has nothing to lose.

Plain `status` still answers at once, since `top` and the fault runner poll it. Only `--check` waits.

## Nodes and coordinators

Their `/ready` is their `/health`. A node holds nothing that the pool lacks. A coordinator is healthy only once it has applied all that was committed before it started,
so the next may lose its folder. A test kills every process in turn, empties each coordinator's folder, waits only for the probe, and finds every key.
