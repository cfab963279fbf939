# A steward's bursts got its own callers' writes refused

Date: 2027-01-09

**How it showed.** On a disturbed host, up to 5% of 520,000 increments a second [had failed](../../measurements/ledger-lag.md#a-core-of-its-own) in `tools/bench/ledger-lag`. Its nodes need 0.6 of their cores.

**The trace.** We ran that load with a count at each place that refuses a write, and disturbed it for 6 s. Each row is one run of a release build, on 25 cores of a 32-vCPU AMD EPYC.

| Disturbance | Failed | Refused because an origin's line was 250 ms long | Refused in the second after, for having waited 100 ms |
|---|---|---|---|
| None, twice | 0 | | |
| One process at a time stops, for 60 or for 150 ms. | 0 | | |
| All stop for 150 ms in each 850. | 27,881 | About 110 | About 27,700 |
| Another program wants a quarter of each core. | 13,297 | About 60 | About 13,200 |

So one or two origins had taken themselves for overloaded. No refusal came from a steward, from ids or from the ledger. The first runs left no such trace, so we infer that theirs was the same.

**Cause.** A round may start a *quota* of jobs, which halved if the node's steward was behind, and otherwise grew by a quarter. That was judged at the instant of the round.
But a steward works in cycles, and counts as behind throughout each. Once a quarter of the rounds meet a cycle, the quota sinks towards its least, which is 32 writes.
In a log of two nodes, rounds were 5 ms apart and about three in ten met a cycle. They could often start under half of the writes that came.

**Fix.** The quota halves only if the steward has not caught up at any time since the last round. One that is really short of time never does, so it is spared as before.

| Option | Verdict |
|---|---|
| Lift the quota for writes while their line is over 50 ms and no overload is on. | Tried behind a switch. Two nodes that were short of CPU took 79,000 and 82,000 increments a second, against 59,000 and 65,000. It leaves the wrong signal in place, and acts only once writes are late. |
| Do not shorten the line after one overflow. | Not built. The short line is what lets [writes outlast a failover](../../design/recovery/writes-that-outlast-a-failover.md). |
| **Go by a backlog that stands.** | Chosen. The same two nodes took 118,000 and 87,000, against 76,000 and 73,000. |

Those trials offered 130,000 a second through the stops of 150 ms, with development builds on four cores of a busy machine.

Five nodes on 14 cores of that machine were then offered 200,000 a second for 5 s, through the same stops. The builds ran in turn.

| Build | Increments a second | Failed |
|---|---|---|
| Before | 167,848, 158,694 | 160,499, 186,287 |
| With the fix | 199,625, 197,576 | 0, 0 |

**Left.** The fix was not timed on a quiet machine, at 520,000 a second, or with `auction`. Lookups have the same quota, so it may change their latency near the limit.

**Test.** `only_a_steward_that_stays_behind_shortens_the_rounds` in `crates/node/src/origin/admission.rs`.
