# What the fault runner found

Date: 2027-01-05

The runner and its checker were written from the interface, before the node existed. On their first
run, 16 of 20 short scenarios passed, 3 were late and 1 failed, and none gave a wrong answer. Runs were on a 32-core Xeon VM shared
with builds and benchmarks, at a load average of 15 to 80.

## In the store

| Finding | How it showed | Cause | Outcome |
|---|---|---|---|
| A full pool never recovered | `full-pool`: after a node died, deletes got `TRYAGAIN` for good, with 203 of 377 MB live. The status said healthy. | Puts overshot the reserve, so cleaning had no room. The simulator found it too. | Fixed by 168d590 and 3ae0112. |
| Hedges filled the pool with no fault at all | `soak` failed while loading: 656 MB of values took 1,581 MB of segments, with 15,455 hedges, and then stuck as above. | A server counted as slow 5 ms after a frame was sent, even while it answered. Every waiting batch was appended again, which slowed the next pair. | Fixed by 05a5496. |
| `OOM` at under half full | `full-pool` took 152 to 177 of 384 MiB. | A fast fill left each node with up to 16 empty spare segments. | Fixed by 85dcf35. It then took 223 to 237 MiB. |
| One cut link stalled every node | `partial-cuts` was late in 2 of 3 runs. `cut-off-from-pool` was written to isolate it: 5.2 s stalls, and 116 `UNKNOWN` on other nodes. | A node that could not reach a memory server was evicted, rejoined in 3 ms, and held up the barrier or was dealt shards again, for as long as the cut lasted. | Fixed by 6addc2b. The stall is now 1.7 s, nearly all of it detection. |
| Overload evicted healthy nodes | `overload`: 2 evictions in 3 of 4 runs, and none before the hedge fix. | The barrier waited behind over 1.2 s of queued appends. | Rarer since 6addc2b, but back in the one run of 987aaf0. Fixed by 8e21688; see [overload](../overload/overload.md). |
| Keys outlived their expiry | `cut-off-sharer` on 2 cores, once: a node that had just rejoined returned 10 keys, some 260 ms late. This was the only wrong answer. | The node took the coordinators' time from grants as they arrived, so one held up by the cut set its clock back. | Fixed by ef08912. Two scenarios written to force it did not, in 7 runs, so the cause comes from reading the code and the history. |
| A pipeline took over 2 s | `overload`: 2,001 ms on a quiet machine and 2,090 ms on a busy one. | Time spent unread in the socket was not charged to the deadline. | Part of it is since 14e1d9b. Two of the next 4 runs had 2,088 and 2,226 ms. 987aaf0 charges more of it, and its one run had 2,118 ms. The commands should not have waited so long at all, which 8e21688 fixed. |
| `healthy` lags a restart | See below. | The leader probes every 200 ms. | Documented. |

`node-down` and `server-down` missed their limits of 12 ms and 10 ms in several runs on the shared
machine, reaching 18 and 28 ms, and met them on a quiet one. The limits stayed.

`node-down` was the store's doing in part: `HS.MGET` waited until the deadline itself, so its replies had a
p99 of 10.6 ms. Since afb27df the batch ends a tenth early, the p99 is 9.4 ms, and the limit is 10 ms.

## In the runner

- **It took `healthy` for finished repair.** `chaos` lost data in 1 of 4 runs. A memory server had been
  killed and restarted within 190 ms, the status was still healthy 80 ms later, and the runner killed a
  second server. It now waits for the restarted server's new id.
- **`two-copies` first asked for more than is promised.** It paused one of two servers for 4 s, killed the
  other, and expected no loss. 10 of 32 shards answered `DATALOSS`, because a server that is marked down
  loses its tables for good. That is two overlapping failures. The kill was taken out and the cost was
  documented.
- **The checker gave up on a counter with 64 clients and unknown increments.** After applying an unknown
  increment it tried the next write before the reads of the new value, and then searched everything after
  that. Trying reads first fixed it.

## In the tests

The tests of real processes were repeated on 2 cores, and with up to fourteen clusters on one or two.

| Finding | Outcome |
|---|---|
| The comparison with Valkey took one call of `SCAN` for a whole scan, but a call stops after 50 ms. It failed in 1 of 11 crowded runs. | It follows the cursor. |
| After SIGSTOP, a process's other threads can run on for a moment, so a write could succeed "while the pool is paused". This came from reading the code. | `Cluster::signal` waits until the process has stopped. |
| With fourteen clusters on 2 cores, a write beside a client that reads gigabytes ended as `UNKNOWN` in 2 of 33 runs. In still more crowded ones, the logs showed the starved node losing its lease. Alone on 1 or 2 cores the test passed 261 times, and the slowest such write took 296 ms. | A new connection asks for 32 values at once, not 128, but one of the two failures came after that. Left. |
| A dump during repair had 20,044 rows for 20,003 keys, in 1 of 7 crowded runs. A scan begins a shard again when its table is replaced. | The test was wrong to expect no repeats. It still compares the restore key by key, and another checks the exact count on a quiet cluster. |
| With fourteen clusters on one core, an `MSET` of 10,000 keys once ended as `UNKNOWN`. | Left. Cargo runs one test for each core. |

## Can it fail?

A scratch build of 831247b switched off one safety rule at a time. Each scenario ran once.

| Rule off | Caught by | Missed by |
|---|---|---|
| `Recall` | `healthy`, 29 keys | |
| `PairLease` | `cut-off-sharer`, 44 keys; `paused-owner`, 47 | |
| `StewardLease` | `cut-off-owner`, 67 keys | `paused-owner` |
| `WriteThrough` | `pooled`, 2 keys | |
| `OnceOnly` | `double-failure`, 1 key; `chaos`, 4 | |
| `TrimAfterWriteBack` | `chaos`: a node aborted | |
| `TwoCopies` | `two-copies`, which was written because of this | `double-failure`, `chaos` |
| `FenceRead` | | `brief-pauses`, `chaos` |
| `Barrier`, `FlushBeforeReshape` | | `reshapes` |

The last three guard windows that signals from outside rarely hit. They are left to the simulator.

## The check of 987aaf0

The 24 short scenarios ran once each on quiet 8-core EPYC VMs, with no limit or seed changed: 22 passed,
`overload` was late and `healthy` failed to start. No history had a wrong answer, nor did the run on
separate machines or simulator seeds 0 to 99,999.

| Finding | How it showed | Outcome |
|---|---|---|
| Overload still breaks two limits | `overload`: a pipeline took 2,118 ms, and a node was evicted for holding up a barrier. Just before that, a healthy memory server was marked down for 0.7 s. | Fixed by 8e21688. |
| Local clusters assume Linux's default port range | `healthy`, and 5 of 20 runs of `double-failure`, failed with "Address already in use". Those VMs give outgoing connections ports 16384 to 32767, and `PortRange` picks from 10240 to 32767. The other 15 runs passed, the worst in 709 ms. | Fixed by 4996e23, which reads the range from the kernel. Before that, both ran once more with the same seeds, in a network namespace with the default range, and passed: 1 of 1 and 20 of 20. |
| `recovery_ms` can miss a cut | `cut-off-owner` gave 11 ms, while its longest sweep took 552 ms. The fault's time is noted before the cut is made, so a sweep can fit in between. | Fixed by 3815cf3. `cut-off-owner`, `one-way-cuts` and `partial-cuts` now limit `longest_sweep_ms` too. On 6cb7ce2 it was 597, 740 and 1,449 ms, and `recovery_ms` 675, 791 and 1,560. |

**Was it right to take the kill out of `two-copies`?** By the letter, yes: a server paused for 4 s has
failed, so the kill was a second failure. The limit that checks the promise, no put acknowledged with one
server, is unchanged, and it is one of those that caught `TwoCopies` switched off. But the scenario is less
strict than it was, and what it found is real. Only one server lost its memory, and the other held
every acknowledged put. With the kill put back, 987aaf0 gave 140,812 `DATALOSS` replies and no wrong
answer. Since overload can get a server marked down, overload and one crash could lose data in the
same way. That was not tried. The loss has since been [fixed](../tables/stale-tables.md), and the kill is back.

`soak` has no result on this commit. A second one, on 006a663, ended after 15 of its 30 minutes with no
verdict and nothing amiss at the ends of its logs. So the later changes to cleaning had no long run until the next check.

## The check of 20d305b

Everything ran on 8-core EPYC VMs with nothing else on them, with no limit, seed or timing changed. No history had a
wrong answer or a lost key.

| Check | Result |
|---|---|
| The 28 short scenarios, once each | 27 passed. `partial-cuts` was late. |
| `double-failure --runs 20 --seed 101` | Passed |
| `soak` | Passed |
| Simulator seeds 0 to 99,999 | Passed |
| 13 scenarios with nodes on one core, one of them without shards | Passed |
| New: `away-while-cleaning`, `overload-and-losses`, and 3 runs of `overload-and-double-failure` | Passed |
| New: 8 runs of `cut-off-after-rejoin` | 6 were late. |
| Nine VMs with partitions, pauses and power loss | Passed |

### A node that cannot reach the pool is dealt its shards again

`partial-cuts` stalled every node for 3.2 s, against a limit of 2 s. A node was cut off from all memory servers 50 ms
after it had rejoined. It was evicted, rejoined within 3 ms, held shards again, and was evicted again 1.1 s later.
`cut-off-after-rejoin` isolates that: 6 of 8 runs stalled for 3.3 to 4.8 s, the latter being the whole of the cut.

The leader lists the members to shun when it *proposes* a step. A node whose `Join` is still in the log at that moment is
not on the list, so `takers` counts it as fit although it has never reported. Probably a node that has only just
joined is hit because it has little log to recover, so that its recovery ends as it joins again. A scratch build that
also shunned the next eight incarnations passed 8 of 8 runs, in 1.54 to 1.76 s.

70a7f01 fixed it by turning the list round: the leader now names the members that are fit.

### Smaller findings

| Finding | Evidence |
|---|---|
| `bench --kill-at` with the default pool measures a full pool. Two of three servers cannot hold what filled 60% of three. | With `--stewards` and `--node-cores 1`, 1M keys at 300,000/s and a kill at 8 of 20 s, three runs failed 296,000 to 400,000 of 719,000 updates. With `--memory 1GiB`, three runs failed none. All six had no wrong answer and no `UNKNOWN`, and a p99 under 10 ms again within 0.6 s. |
| The simulator never sets `no_shards`. | A scratch build made the last node such a member in every cluster of three or more. Seeds 0 to 29,999 passed. Since 0e7efde about 4% of seeds have one, which weakens no check. |
| With one server away and another dead, writes end as `UNKNOWN` on healthy nodes too. | 616 in `two-copies`, 107 in `away-and-lost-pooled` and 2,280 in `overload-and-losses`. The docs spoke only of `TRYAGAIN`, and now say so. |

### Changes that were made to tests

Each was judged from its diff.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `two-copies`, 4c50afa | It was too weak. | Stricter: the kill of the second server is back, and no limit changed. |
| Damaged records, 2a2bf4b | Its set-up was. Since 672d8e6 hot keys have segments of their own, so overwriting 100 keys no longer sealed the damaged one. | Yes. It only adds writes and deletes, and every assertion stands. |
| Rows of a dump, 6910de1 | Yes. No key may be missing, but a scan that restarts a shard repeats some. | For keys, yes: the restore is compared key by key and by `DBSIZE`, and a quiet dump's count is exact. Nothing bounds the repeats. |
| `SCAN` against Valkey, c107aef | Yes. A page may be empty with a cursor that is not 0, in Valkey too. | Yes. It skips only such pages, and the last must equal Valkey's. A cursor that never ended would hang the test, not fail it. |
| The simulator's excuses, 4c50afa and 8745aed | They were too lenient. | Stricter: a server that is away no longer excuses a loss, a table left stale fails `Progress`, and reported damage fails `Invariant`. A stale table now counts as a copy, which the read of every key after all nodes die puts to the test. |
| The simulator's fixed seeds, 4c50afa | No. A 14th theme would have given them other plans. | Yes. All five are 11 modulo 13, which was `Full`, and they are now pinned to it. Each rule must still be caught, and five rules were added. |
| `settle` in a full pool, 805489c | Yes. It waited for a pool that it had filled not to be full. | Yes. It applies only between `fill` and `unfill`, needs two copies and no other problem, and `unfill` still needs a put to succeed. |
| `wait_serving` in a full pool, ae57c40 | Yes, for the same reason. | In the runner, yes, since `settle` still asks for health. Other callers now take a full pool for serving, which is slightly weaker. |
| Model nodes report clean shards early, 96bdcd6 | The model was unlike the node, which does report each shard as it ends. | No assertion changed, and no test depends on it: with it reverted, all 44 tests of that model pass. |

## The checks of 0e7efde and d411970

Both repeated the check of 20d305b on the same kind of VM, with no limit, seed or timing changed. No history had a
wrong answer or a lost key.

| Check | 0e7efde | d411970 |
|---|---|---|
| The 32 short scenarios, once each | Passed | Passed |
| `double-failure --runs 20 --seed 101` | Passed: median 529 ms, worst 666 | Passed: median 520 ms, worst 630 |
| `cut-off-after-rejoin --runs 8` | Passed: worst 1.73 s | Passed: worst 1.75 s |
| `overload-and-double-failure` | **1 of 3 runs was late** | 10 of 10 passed |
| 13 scenarios with nodes on one core | Passed | Passed |
| Three runs of `bench --kill-at` with `--memory 1GiB`: no wrong answer, failed update or `UNKNOWN` | p99 under 10 ms again in 0.5 to 0.6 s, and under 2 ms in 0.5 to 2.6 s | 0.6 to 0.7 s, and 0.7 to 6.0 s |
| Simulator seeds 0 to 99,999 | Passed | Passed |
| Nine VMs with partitions, pauses and power loss | Passed, 16.1M operations | Passed, 15.9M |
| `soak` | Passed: growth 1.04, longest stall 0.80 s, and 57,344 `TRYAGAIN` that were not traced | Passed: 1.00, 0.60 s, and none |
| Inserts into tables that must grow | **Some were refused** | None was |

### `UNKNOWN` when a node dies under overload

On 0e7efde, seed 2 of `overload-and-double-failure` gave 10 `UNKNOWN` on surviving nodes, against a limit of 0. On the
shared machine 4 of 8 runs gave 2 to 19. There were three causes:

- A write was sent again with as little as 25 ms left.
- A write could leave the steward's line after its limit.
- On full links, the recovery took 0.23 to 0.55 s to read the dead node's open segments, while writes were in doubt.

| Change, on the shared machine | Late runs |
|---|---|
| None | 4 of 8 |
| Keep back 400 ms of a write's time, and refuse late writes at once | 1 of 8 |
| Also narrow the log's window to a quarter during a recovery, and spread its reads over the servers (d411970) | 0 of 12 |

The scenario was not changed. The margin is thin: the longest request took 1.72 s there and 1.70 s on the VMs, and a write in
doubt ends as `UNKNOWN` at 1.8 s. Reading only past the trim mark would widen it, and was not built.

The fix says `TRYAGAIN` in two new places, so both were read for a write that could still apply. The origin says it only
before a send, when no steward has the write: it was never sent, was turned away, or is missing from a decided tail. The steward
says it only of writes that it takes off a lane's queue, which have not begun. The price is that a stalled write is
refused after 1.4 s.

### Gentle table growth held up inserts

Eight clients inserted 16M new keys at 400,000 a second, in pipelines of 500, while two others looked keys up. The cluster had
2 nodes, 64 shards and tables sized for 1M keys. No scenario inserts that fast, so this was a script of its own.

| Commit | Longest pipeline in each run | Pipelines over 1 s | Inserts refused |
|---|---|---|---|
| 20d305b | 293, 328 and 113 ms | 0 | 0 |
| 0e7efde | 1.6 s in all three | 50 to 53 | 35 to 40 |
| d411970 | 311 and 588 ms | 0 | 0 |

Since 06b72ba tables [grew at a fixed gentle pace](../tables/table-growth.md), so a fast load filled them first, and a gentle rebuild
could hold up an urgent one. a72aaba paces growth by the rate of inserts, and gives urgent rebuilds their own pace. The longest
wait may still be above that of 20d305b; two runs cannot tell.

## The check of a4c266a

It repeated the earlier checks on 8-core EPYC VMs, with no limit, seed or timing changed, and added some for what had changed. No
history had a wrong answer or a lost key. [Promises](../../measurements/figures-faults.md) has the figures.

| Check | Result |
|---|---|
| The 32 short scenarios once each, and 13 with nodes on one core | Passed |
| `double-failure --runs 20 --seed 101`, `overload-and-double-failure --runs 10`, `cut-off-after-rejoin --runs 8` | Passed |
| `overload-reads --runs 10` | Passed. The longest request took 300 to 356 ms, against 1,506 ms on d411970. |
| Simulator seeds 0 to 99,999 | Passed |
| Nine VMs with partitions, pauses and power loss | Passed |
| `soak` | Passed, with 115 `TRYAGAIN` that were not traced. d411970 had none. |

e62e1aa added a limit of 1 s on the longest request to `overload-reads`. It replaces the 2 s that every scenario has, and nothing
else in the file or the runner changed, so the test is only stricter.

Some times were longer than on d411970, each in one run and on other VMs: the p99 in `server-down` with a paused server was 8.9 ms
against 4.7 ms, close to its limit of 10 ms, and the longest request in `rolling-restart` 137 ms against 37 ms. The cause was not traced.

### One-off tests

| Aimed at | Set-up | Result |
|---|---|---|
| Room for a recovery | 6 nodes, 4 servers of 256 MiB, 52,000 values of 4 KB. A server dies, and a node 0.2 to 5 s later; twice in a run. | 6 of 6 passed, with every shard serving in 0.51 to 0.59 s. One run had 4,126 `OOM`. |
| The same in a full pool | 5 nodes, 4 servers of 192 MiB, filled until `OOM` before the same deaths | 4 of 4 passed: no lookup was late from 3 s after the node's death, and puts went on after the deletes. |
| The same without room for two copies | 6 nodes, 3 servers of 256 MiB, 58,000 values of 4 KB | **3 of 4 failed**; see below. |
| Slots in place of values, and recalls before a freeze | 1,500 values of 2 KB, overwritten, cleaned and moved by `rank`, amid pauses and one-way cuts of 5 to 200 ms | 3 of 3 passed, with 550 to 741 moves each. No counter shows how often a slot was sent. |
| Large writes | Pipelines of 100 puts of 200 KB through the Redis port, while a node, a server and the leader die | 3 of 3 passed, with no `UNKNOWN`. |
| Reading ahead | Six pipelines of `SET`, `GET` and `INCR`, of 22 to 202 MB, each sent whole before any reply was read | Every reply was right and in order. |
| Dense load | `bench clustered --nodes 4 --node-cores 1 --memory 1GiB --keys 1M --rate 2M --kill-at 5`, three runs | No wrong answer, `UNKNOWN` or failed update. 14,000 to 18,000 auctions failed in the second after the kill, and p99 was under 2 ms again in 1.4 to 1.9 s. |
| Dense load in a small pool | `bench auction --nodes 2 --stewards 3 --node-cores 1 --keys 1M --kill-at 4`, seven runs | No wrong answer or `UNKNOWN`. Many updates failed; see below. |

**The scenario that failed** asked for a put to succeed 1 to 2 s after the pool was whole again. But that pool was full before any
fault, at 59% live: of its 96 segments, 22 are the reserve, six stewards hold 18 open, and the live records need 57. That agrees with
[the levels](../../../docs/internals/space.md#levels-of-free-space), so the scenario asked for more than is promised. It was not changed or run
again. All eight recoveries in it found room, and no lookup was late from 3 s after the node's death.

**A small pool that loses a server takes few puts.** In the seven runs:

| Pool | Live share after the loss | Lookups/s | Updates that failed |
|---|---|---|---|
| 3 servers, sized by default | 81% | 1M | 734,000 and 806,000 of 1.44M, in 12 s |
| 4 servers of 400 MiB | 67% | 1.5M | 708,000 to 776,000 of 2.2M in three runs of 12 s, and 2.97M of 5.4M in one of 30 s |
| The same | 67% | 300,000 | 18,000 of 1.08M, in 30 s |

The runs of 30 s were made to see whether puts had stopped for good. They had not: repair ended, and about nine rounds a second went on
while space swung between `Tight` and `Ample`. In the faster one the leader once logged that the pool was full, which passed without a delete.

## The repeat on 975df60

Another checker ran all 33 scenarios, the 13 on one core, `double-failure` 20 times and 50,000 simulator seeds on a shared 32-vCPU host. All passed, and
none was late. Separate machines were not repeated.

It also wrote a scenario that pauses each of three servers of 256 MiB for 2 s, at 43% live. Both runs **failed** on the default limit of no `OOM`. Two
servers give 62 segments, and 41 live ones with a reserve of 17 do not fit, so that is the assumption of room for two copies. Both histories were linearizable,
and puts went on after each pause. It was not changed or run again. The log says "until keys are deleted" there, though the server's return is enough.

The three-server scenario that failed on a4c266a was replaced by a third checker. It kept the servers, faults, timing and limits, worked out 47,200 values
from the levels before running anything, and also required puts before the first fault. Seeds 1 to 4 passed on 975df60, with puts back after both mendings in each.

## The check of 5717e1c

All 34 scenarios, the 13 on one core, `double-failure` 20 times and 50,000 simulator seeds passed at the first try, and none was late. Separate machines were not repeated.
`chaos` had 1 `UNKNOWN`, 57 on one core, and `overload-and-losses` 982. On f067bfe each had none. These scenarios allow it, and the writes were not traced.

The commit changed when a driven node sleeps, and how long notes wait for a ride. The scenarios never sleep in `drive` and are light, so
`bench WORKLOAD --nodes 4 --node-cores 1 --memory 1GiB --keys 1M --rate 2M --duration 12 --kill-at 5` ran too, on 16 cores. No run had a wrong answer or an `UNKNOWN`.

| Workload | Commit | p99 before the kill | Under 10 ms again | Failed auctions | Failed updates |
|---|---|---|---|---|---|
| `storm` | 5717e1c | | After 1.3 s | 14,261 | 0 |
| `clustered` | 5717e1c | Mostly 1 to 6 ms | Not in 7 s | 21,845 | 0 |
| `clustered`, two more runs | 5717e1c | 1.6 to 2.7 s | Not in 7 s | 22,983 and 142,576 | 20,943 and 309,224 |
| `clustered`, in turn with those | f067bfe | Up to 1.6 and 1.8 s | Not in 7 s | 21,184 and 62,895 | 21,928 and 101,886 |

On a4c266a and other VMs, `clustered` had recovered in 1.4 to 1.9 s. The last four runs were meant to show whether the commit was to blame. Both commits were
overloaded before the kill, so they do not settle it, though 5717e1c was further behind in both pairs.

The files' times later showed the cause: a benchmark of 24 cores had been running on the same cores. Alone, in turn, 5717e1c was back under 10 ms after 2.1 and 1.0 s, and f067bfe after 1.0 and 2.3 s. No update failed.
That benchmark's `ycsb-b` runs of the library and the port were spoiled too, and were made again.

## The checks of 5d39bfe, 0dba64d and 04c57ed

The set is 75 runs: the 33 short scenarios, the 13 on one core, repeats that include `double-failure` 20 times, and a soak of 8 minutes. 50,000 simulator seeds go with it.
Three one-off scenarios added [large tables](../../measurements/figures-faults.md#large-tables) in a pool that is being cleaned. They drain and kill nodes, and kill servers and the leader. Two use a
patched runner to pick a node that is loading a table. No history had a wrong answer or a lost key. Separate machines were not repeated.

| Commit | Check | Result |
|---|---|---|
| 5d39bfe | The set and the seeds | Passed. `double-failure`: median 539 ms, worst 704. The long soak was cut short. |
| 5d39bfe | Tables of 64 MB, under `rank` and pooled | Passed |
| 5d39bfe | Tables of 299 MB | **Failed**: tables [never got their second copy back](../space/room-for-tables.md). Also 34 puts of the first load ended `UNKNOWN`, with no fault. |
| A draft of 0dba64d | The same | **Failed**, from a bug in the patched runner's choice of a node when none is loading. A second checker confirmed that, and that the corrected runner is as strict. |
| 0dba64d | The same | Correct, with repairs of 13 to 20 s, but **late**: 31 `UNKNOWN` in the first load. One drain took 19.5 s. |
| 04c57ed | The set and the seeds | Passed at the first try. `double-failure`: median 536 ms, worst 712. |
| 04c57ed | `soak` | Passed, with 45,067 `TRYAGAIN` that were not traced. It had none on 5717e1c, nor did the soak of 8 minutes on this commit. Builds and other clusters shared the VM. |
| 04c57ed | Tables of 64 MB, both; tables of 299 MB with `--prefault` | Passed. The longest of 18 drains took 1.4 s, but we do not know that any met a gentle rebuild. |
| 04c57ed | A small scenario with tables of 100 MB | **Failed in 2 runs of 11**, on `OOM`; see below. |

The p99 of `server-down` with a paused server was 1.9, 3.4 and 9.2 ms on 5717e1c, 5d39bfe and 04c57ed, in one run each, against a limit of 10 ms. It was not traced.

**The replacement with `--prefault`.** The scenario of 299 MB demanded no `UNKNOWN` of servers that [stall on their first touch of memory](../lookups/memory-server.md). Writes may end that way when
servers stall, so it asked for more than is promised, though no page had said that the default can do this. The replacement has the same steps, load, seed and limits, and
`--prefault` on servers and nodes. None of its servers was down before the first fault, while the two clusters beside it, without the flag, were down to one and two servers of five.
It is weaker in two ways: it does not cover the default, and a node's resident size no longer shows a small leak. The original was not run on 04c57ed, and nothing there would make it pass.

**The small scenario** was meant for CI: 3 nodes, 4 servers of 576 MiB with `--prefault`, 4 tables of 100 MB, and 12,000 values of 20 KB. After 15 s of overwrites a server is killed, and
restarted 1.5 s later. On 5d39bfe all 5 runs, on 1 to 5 cores, still had two tables on one copy after 60 s. On 04c57ed all 11 runs, on 1 to 8 cores, were whole again 3 to 14 s after the restart.
But two had 555 and 32,108 `OOM`, against the default limit of none. In both the pool turned `Full` while the server was still down, 1.6 and 2.7 s after the kill. That fits
[the log that a stale table keeps](../../../docs/internals/recovery.md#stale-tables), with each table a sixth of a region. 5d39bfe had no `OOM` in its five runs, so the sites may have a part in it. The scenario was not changed, and not added.

Six earlier drafts, with tables of 34 and 50 MB, did not show the bug on 5d39bfe. They ran on 2 cores beside a build, without `--prefault`, and one was late on each commit: a recovery of 2.4 s
with 59 `UNKNOWN` on 04c57ed, and a request of 2.6 s on 5d39bfe. A seventh, with two tables of 100 MB, failed on 5d39bfe and passed on 04c57ed in one run each.

**The `UNKNOWN`s on 5717e1c.** The histories were not kept, so the causes are inferred.

| Scenario | 5717e1c | Likely cause | 5d39bfe | 04c57ed |
|---|---|---|---|---|
| `overload-and-losses` | 982 | Writes timed out with one server paused and another dead. | 0 | 0 |
| `chaos` | 1 | A stall of 1.9 s | 0 | 5, in a run with a stall of 2.1 s |
| `chaos` on one core | 57 | Not timeouts, as the longest request took 1,581 ms. Probably an unharmed node was evicted: `Origin::evicted` ends every write already sent to a steward as `UNKNOWN`. | 0 | 0 |

## The check of 75a44db

75a44db [leaves room to the kept log](../space/room-for-tables.md#sites-that-filled-a-small-pool) and adds the small scenario as `large-tables`. The set ran again, but not the 30-minute soak.

- Of 75 runs none gave a wrong answer, and one was **late**: `node-down` had a reply p99 of 10.76 ms against 10. It was not run again, and the cause was not traced.
- `double-failure` had a median of 526 ms and a worst of 749. A dead sharer cost 97 to 101 ms. `server-down` had 4.3 ms with a paused server. The soak of 8 minutes had no `TRYAGAIN`.
- All 50,000 seeds passed. The seeds listed above for 04c57ed had in fact run on a simulator that was built just before 0dba64d was committed, and so lacked 04c57ed's change to rebuilds.
- `large-tables` did not start, because the runner had not been rebuilt. Its 24 passes were run by the author of the fix.

## The check of 003d8d4

84 runs: the 34 short scenarios, the 13 on one core, repeats, and the 30-minute soak. None gave a wrong answer or lost a key, and none was run again. All 50,000 seeds passed.
The host was busy, and left each core about 60% of its speed.

| Run | Result | Cause |
|---|---|---|
| `large-tables` | **Failed**: 57,415 `OOM` in 0.8 s | The restarted server took 1.2 s to touch its memory, so it was away for 2.7 s. The pool turned `Full` 2.0 s after the kill, and took puts again as soon as the server was back. That fits [the log that a stale table keeps](../../../docs/internals/recovery.md#stale-tables): 75a44db [did not end this](../space/room-for-tables.md#sites-that-filled-a-small-pool). |
| `brief-pauses` | **Late**: 17 `UNKNOWN` | A node woke from a pause of 464 ms within about 1 ms of the leader's decision to evict it. The runner saw a healthy status 18 ms later, and counted the node as a survivor from then on. It learnt of its eviction after another 0.5 s, and all 17 were its own clients' writes at that moment. That is allowed of an evicted node; the fault is in the runner's `settle`. |
| `soak` | Passed, with 67,712 `TRYAGAIN` | All came in one second, which began 1 s after one of the 13 cuts of a node. They are 529 tries of three sweeps of 128 keys, which retry every 5 ms. No other client was refused, and the longest hot write took 1.3 s. So puts probably queued for over 250 ms while space was `Tight`; a run that passes keeps no logs to confirm it. The 45,067 on 04c57ed may have been the same. |

Seven one-off scenarios tried the three newest changes. Their limits were fixed beforehand, and all 13 runs passed.

| Change | Faults | Seen |
|---|---|---|
| [No wait for a silent owner](../recovery/stalled-owners.md) | Pauses of 15 to 800 ms, cuts in one direction or both, and kills | From 60 ms into a pause, batches had a p99 under 1 ms. From 20 ms after it, no key was late. Keys were served again within about 0.6 s of the end of a cut. |
| Trades of pooled shards | Pauses and kills, with 3 of a node's 8 shards owned | At least 22 to 28 trades in each of three runs, judged from `status`. A run with 64 shards made one move that may have been a trade. No shard moved twice within 10 s, and the longest recovery took 0.58 s. |
| Shedding an index in parts | The same, with tables of 21 and 43 MB | Shards turned pooled at least 230 times in each of three runs, with 15 to 20 trades. The longest recovery took 0.54 s. |

No fault was aimed at a trade or a shedding, so we do not know that one met either.

## The check of 0aa655a

Both misses of 003d8d4 were fixed in the store, and no scenario was changed.

- **`OOM` in `large-tables`.** The pool is [never full while a table is stale](../space/room-for-tables.md#sites-that-filled-a-small-pool).
- **`UNKNOWN` in `brief-pauses`.** The fault was in `status`, not in the runner's `settle`. A node that woke after its eviction was decided, but before that was committed, renewed its lease and made the
  cluster look healthy. The leader now counts a node as gone from the decision on, or for 2 s if that is never committed. The node is still evicted, and its own clients may still get `UNKNOWN`.

94 runs: the 36 short scenarios, which now include the one-offs `silent-owner` and `trades`, the 13 on one core, repeats, and the 30-minute soak. All passed at the first try, and none was late. So did all 50,000 seeds.
`double-failure` had a median of 548 ms and a worst of 665.

The soak ran beside a benchmark for much of its time, and had 69,976 `TRYAGAIN`. Its `recovery_ms`, on which it has no limit, was **2,046**, against 980 on 003d8d4.

| `TRYAGAIN` | When | Cause |
|---|---|---|
| 69,888, all of sweeps | After one of the 13 cuts of a node | The three survivors reached every shard within 0.57 s of the cut. Their next sweeps, from 0.97 s, took 1.08 s each. One first sweep must have begun while the cut was still being made, so its second counted as the recovery. The second stall is like that on 003d8d4, and probably puts that queued while space was `Tight`. A run that passes keeps no logs, so this is still not confirmed. |
| 88, of cold keys and counters | Within a second of four kills of a node, a server and a coordinator | Not traced |

The runs say little about the fixes themselves. In the five of `large-tables`, tables were stale for at most 1.75 s, and the failure took 2 s. The five of `brief-pauses` had no `UNKNOWN`, but the race is about 1 ms wide.
Each fix has a test on the coordinators' model, and the first was also run with a longer absence.

No scenario has a pool that is full of live data lose a server. By the code, its puts then change from `OOM` at once to `TRYAGAIN` after a wait, for as long as a table is stale.
