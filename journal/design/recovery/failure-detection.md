# Failure detection: a majority's silence, timed by a clock that stops

Date: 2027-01-05

**The problem.** A dead node's shards should serve again in under 1 s, even when the leader and a memory
server die with it. The lease alone takes up to 500 ms of that and an election up to 300 ms, so the two
have to overlap. Yet a coordinator that was paused wakes to find every renewal overdue.

## Choices

The alternatives were reasoned about, not built.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Who notices a dead node | Every coordinator, and they tell each other 20 times a second | The leader alone. A new leader would start its 500 ms after the election, and one bad link to the leader would evict a node that holds a lease. |
| After how long | 500 ms, the lease | Sooner. The eviction has to wait for the lease anyway, so that saves one commit and tolerates shorter stalls. |
| By which clock | One that counts at most 60 ms for any gap between calls. Leases still run out by the real one. | The real one. A pause of the coordinators' hosts would evict everybody. |
| Who notices a dead memory server | Most of the nodes. The probe only speeds that up or breaks a tie. | The probe. A server that only the leader misses would lose its tables, come back on the nodes' word, and do so again. |
| A server that stays down | It keeps its row. Repair frees its segments' ids, and its extents wait in a list no longer than the server is large. | Removing it after a while. One that was only paused could then never be used again. |

## Measured on the model

The model of `crates/control/tests/cluster` has the real logic of three coordinators, commits that take
5 ms, and recoveries with nothing to copy. So these times leave out reading and replaying the tail. A node
and a memory server die together, at each of 20 phases of the renewal cycle:

| Leader | Server is down | Node is evicted | Shards are dealt out |
|---|---|---|---|
| stays | 265 to 305 ms | 425 to 520 ms | 455 to 550 ms |
| dies too, 150 ms election | 240 to 270 ms | 420 to 520 ms | 450 to 550 ms |
| dies too, 300 ms election | 350 to 380 ms | 420 to 520 ms | 450 to 550 ms |

The election hides wholly inside the lease, and the server is down before the recovery needs to know.
A 10 s pause of one coordinator or of all three, and a 10 s cut between all nodes and all coordinators,
evict nobody. Each is a test.

## The burst after a lost server

At the full size (`--example full_size`), a lost server changes about 11,000 shard rows for each of 128
nodes. Sent in one go, the leader's longest call took 396 ms, most of a lease. Sent in bursts of 131,072
rows, with renewals in between, it took 80 ms in the same build. The total was still 119% of a core for that
0.7 s, since each node's message was copied and encoded separately. With each delta encoded once and
its bytes shared (6c1a2f9, "Keep and send deltas encoded"), it is 34%, and a burst is 4 MiB.
