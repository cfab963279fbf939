# Figures of 0.1.0 under faults

> Replaced by [promise-check-shedding](promise-check-shedding.md). That has the times of a later build.

Date: 2027-01-06

These figures were in the manual of release 0.1.0, and describe the code as it was then.
[Performance](../../docs/performance.md) has the current ones.

## Time and resources

| Promise | Scenario | Limit | Measured |
|---|---|---|---|
| After a node, a memory server and a coordinator die together, every shard serves again. | `double-failure` | 2 s, median 1 s | 20 runs: median 548 ms for the first failure. Worst of all 40 failures: 665 ms |
| Clients of the surviving nodes then get no `UNKNOWN`, even under overload. | `double-failure`, `overload-and-double-failure` | 0 | 0 in 20 and 5 runs |
| Every shard serves again when an owner is paused or cut off. | `paused-owner`, `cut-off-owner` | 2 s | 0.47 and 0.63 s |
| The same when any process is paused for about as long as a lease. | `brief-pauses` | 2 s, no `UNKNOWN` | 0.53 to 0.56 s in 5 runs; none |
| The same when only some links fail. | `one-way-cuts`, `cut-off-from-pool` | 2 s | 0.72 and 1.73 s |
| The same when a node loses the pool just after it has rejoined. | `partial-cuts`, `cut-off-after-rejoin` | 2 s | 1.58 s, and 1.57 to 1.76 s in 4 runs |
| The same when a node is killed, paused or cut off while hot keys come and go, and shards turn pooled or owned. | `tight-memory-faults`, `trades` | 2 s | 0.61 to 0.91 s in 3 runs, and 0.53 s |
| A move stalls its shard only briefly, even if an owner dies in it. | `reshapes`, `killed-in-move` | 2 s | 54 ms and 0.56 s |
| Every request ends. | All | 2 s | 1.80 s |
| While a node is down, other shards' keys meet a 10 ms deadline. It has a quarter of the shards. | `node-down` | 27% of keys late, reply p99 10 ms | 5 runs, dead or paused: at most 24.5% late and reply p99 9.3 ms |
| A batch with a short deadline [does not wait](../../docs/library.md#deadlines) for a silent owner, and is served again once it wakes. | `silent-owner` | Reply p99 9 ms from 60 ms into a pause; 1% of keys late from 20 ms after it | 1.2 ms and 0.07% at worst in 12 pauses |
| While a memory server is paused or dead, lookups in owned shards stay quick. | `server-down` | p99 10 ms | 5 runs: 2.0 to 4.5 ms paused, 1.3 to 3.6 ms dead |
| A dead, paused or cut-off sharer delays a write by no more than the 100 ms pair lease. | `sharer`, `cut-off-sharer`, `no-shards` | 110 ms | 98, 100 and 99 ms |
| A full pool answers `OOM`, serves reads and deletes, and takes puts again after deletes. While a table is [stale](../../docs/internals/recovery.md#stale-tables), it answers `TRYAGAIN` instead. | `full-pool` | Takes half its size | 246 of 384 MiB; puts again 14 ms after the deletes |
| [Overload](../../docs/internals/architecture.md#overload) gives refusals and bounded memory, and costs no node or server its place. | `overload`, `overload-reads`, `overload-and-crash` | 512 MiB a node; no eviction, live server down or `UNKNOWN` | 168 MiB; none |
| A rolling restart gives other nodes' clients no error. | `rolling-restart` | 0 | 0; longest request 47 ms |
| Memory stays flat and every key right over 30 minutes of faults at 60% full. | `soak` | 10 overwrites of the pool, growth 1.1 | 14.5 overwrites, 134 faults, 22.0M operations. Growth 1.00 for every role; longest stall 1.08 s, no `UNKNOWN` on surviving nodes. One cut of a node brought [two stalls](../design/testing/fault-findings.md#the-check-of-0aa655a) and `TRYAGAIN`, which ended 2.05 s after it |

The figures are from commit 0aa655a, with a plain release build. Each scenario ran on 8 cores
of a 32-core EPYC VM, up to four at a time. `soak` also ran beside a benchmark on the other cores. Each figure comes from one
`hotshard-faults run NAME`, with `--runs N` where runs are counted; `double-failure` adds `--seed 101`. Clusters
have 3 or 4 nodes and, outside overload, take about 70,000 operations a second (12,000 in `soak`), far below their peak.
[Scale](figures-many-machines.md#what-went-wrong) has what goes wrong in larger clusters near their peak.

[All 94 runs](../design/testing/fault-findings.md#the-check-of-0aa655a) met their limits, and no history had a wrong answer.

No scenario sleeps in `Pipeline::drive`, and none requires a node so busy that it holds acknowledgements back for a frame.
The benchmark's [checks of answers](../../docs/benchmark.md#how-answers-are-checked) cover those, and are weaker than a history's. On commit 5717e1c and 16 cores,
`hotshard bench storm --nodes 4 --node-cores 1 --memory 1GiB --keys 1M --rate 2M --duration 12 --kill-at 5` and five such runs of
`clustered` had no wrong answer and no `UNKNOWN`. `storm` had its p99 under 2 ms again 1.3 s after the kill. With the cores to itself,
`clustered` did after 1.0 and 2.1 s. [Beside another benchmark](../design/testing/fault-findings.md#the-check-of-5717e1c) it did not recover in the 7 s that were left.

The limits of a few milliseconds need idle cores. With the cores shared, `node-down` has reached 18 ms
and `server-down` 28 ms.

Under overload each request still ends in time, but a client that retries can need 7.5 s to get through to
every shard, whether or not a node dies too. If one does, the margin against `UNKNOWN` is thin: a write that is in doubt at
1.8 s ends that way, and the longest request in `overload-and-double-failure` took 1.66 s.

A write that is still held up after 1.4 s gets `TRYAGAIN`, so the stalls of 1.6 to 1.8 s above refuse some writes. Faults that
overlap can stall a shard for over 2 s. In `chaos` on 04c57ed, a node lost its link to a memory server and another node died 0.4 s later: every
shard served again after 2.1 s.

### Large tables

A table that is larger than a segment may have to [wait for room](../../docs/internals/space.md#room-for-large-tables) before it has two copies again. The
scenario `large-tables` checks that, with tables of 100 MB. These figures are from [three one-off runs](../design/testing/fault-findings.md#the-checks-of-5d39bfe-0dba64d-and-04c57ed)
on commit 04c57ed and the same VM, each with 4 nodes and 5 memory servers. Six times in each, a server was killed under load and restarted 1.5 s later.

| Tables | Region | From the kill until all has two copies | Longest stall | Longest of six drains of a node |
|---|---|---|---|---|
| 8 of 299 MB, with `--prefault` | 2,560 MiB | 14 to 19 s | 0.63 s | 0.8 s |
| 16 of 64 MB, moved by `rank` | 1,536 MiB | 5.4 to 6.2 s | 0.88 s | 1.4 s |
| 16 of 64 MB, pooled | 1,536 MiB | 5.5 to 9.2 s | 0.66 s | 0.6 s |

A small pool can [run out of room](../../docs/internals/recovery.md#stale-tables) before the server is back. While a table is stale, puts then wait and may get `TRYAGAIN`, but not `OOM`.
`large-tables` has four servers of 576 MiB and four tables of 100 MB, and its clients fill that room in about 2 s. In 5 runs on 0aa655a, tables were stale for
1.5 to 1.75 s, nothing was refused, and the longest request took 0.46 s.

### `UNKNOWN` from a process that stays up

- **An evicted node** gives its own clients `UNKNOWN` for every write that it has already sent to a steward. It does so at once, without
  waiting for a timeout, and even if the node was only slow. One that wakes just as it is being evicted may serve for another 0.5 s first, though `status` already counts it as gone. The limits of no `UNKNOWN` above are for the other nodes' clients.
- **A memory server without `--prefault`** can stall like an overloaded one while it first touches its memory, above all on a VM and with large
  tables. It may be marked down, and writes may end as `UNKNOWN`, with no fault at all: 31 and 34 did while two new clusters with tables of 299 MB were loaded.

## On separate machines

This run was last made on an earlier commit, a4c266a. It ran for 285 s on nine EPYC VMs, set up as in [deployment](../../docs/deployment.md#on-real-hosts). Three had a
node and a coordinator, one had two nodes on a core each, one of them without shards, and four had a memory server.
The ninth ran `hotshard-faults record`, and could reach every node throughout. Its 12.8M operations on
255,044 keys were linearizable, and no key was lost. Coordinators came back with their own, an old and an empty disk.

| Fault | Stall seen by the other nodes' clients | `UNKNOWN` on those nodes |
|---|---|---|
| A node's host cut off for 10 s, muted or deafened for 6 s, or paused for 10 s | 0.55 to 0.91 s | None |
| A node, a coordinator and a memory server cut off together, then losing power; three times, each with the leader | 0.57 to 0.66 s | None |
| The host of two nodes and a memory server losing power 0.3 s apart | 0.65 to 0.83 s | None |
| A memory server muted for 6 s | Under 0.25 s | None |
| A node's host delayed by 25 ms and capped at 30 Mbit/s for 10 s | Under 0.25 s | None |
| 2% of the nodes' and coordinators' packets lost and 5% reordered | Up to 0.64 s | None |
| A memory server paused for 6 s, while another, a node and a coordinator lose power | 0.42 to 0.53 s for each loss. `status` counted 16 as `unreadable` until it resumed. | None |
| The network split in halves for 8 s, with two memory servers in each | Until 0.7 s after it healed | 66 to 89 each, in both halves |
| All nodes and all coordinators losing power | Until 2.0 s after they were restarted | No node survived |

A node that is itself paused, cut off or in the minority cannot learn what became of the writes that it sent. Its
own clients get `UNKNOWN` although it stays up: 348 in the cut of 10 s.

## With full links

```sh
taskset -c 0-1 hotshard-faults run overload overload-reads
```

Four memory servers carry 20 MB/s each. In `overload`, 192 clients pipeline 100 puts of 10 KB. In
`overload-reads`, 64 clients ask for 100 such values with a deadline of 10 ms. Each figure is one run of
commit a4c266a on an 8-core EPYC VM that ran nothing else.

| | Cores | Longest request | Largest node | `UNKNOWN`, evictions, servers down |
|---|---|---|---|---|
| `overload` | 2, 4, 8 | 1.74, 1.26, 0.72 s | 168, 174, 168 MiB | none |
| `overload-reads` | 2, 4, 8 | 0.34, 0.34, 0.35 s | 82, 80, 76 MiB | none |

[Performance](figures-one-machine.md#failure-overload-and-background-work) has the case of full cores.

## The simulator

On commit 0aa655a, seeds 0 to 49,999 all pass: 158 million operations in 83 simulated hours. On 24 cores
of a 32-core EPYC VM, `hotshard-sim 0 -n 50000` takes about 100 s, or about 45 ms of a core for each seed.
