# Rude callers of the library, in the fault runner

Date: 2027-01-08

**The problem.** Every client of the fault runner used the Redis port. Since [a caller's thread may run the node](../lookups/one-thread.md), what that thread does can hold up a steward, and no test stalled one while real processes failed.

| Option | Verdict |
|---|---|
| A rig that is steered by environment variables | The first version. It also switched guards off in the Redis port, searched for keys with one fingerprint, and kept state in statics that outlived a run. None of that was kept. |
| Bidders as processes of their own | Not built. They could be killed, but their histories would need a way back and a shared clock. |
| **Nodes in the runner's process, as `embedded_nodes` in a scenario** | Chosen. No step can kill or cut them, so a signal stalls their callers instead, for 3 ms to 2.6 s. |

Each node has four callers. They wait, pause, drive and arm, change their wakers, drop calls, and end pipelines by a panic with jobs in flight. Their requests join the port's in one history, on the same keys.

`rude-callers` passed three runs of three against a release build of 291c2146, with 1.2M requests served through the library in each. Other programs took two thirds of its 8 cores.
It judges the library's answers and lost wakes, but not its deadlines, since a stalled caller cannot meet those. It is marked as long, so CI does not run it.
