# The rate at quarter scale

Date: 2027-01-05

## The baseline

The tag `baseline` is commit 05a5496. It already has a cleaner, but is measured with a pool that does not wrap:

```sh
hotshard bench auction --nodes 10 --memory-servers 3 --keys 20M --memory 18GiB \
    --rates 1M,3M,4M,5M,6.25M --duration 5 --warm-up 2
```

| Lookups/s, on the Xeon | 1M | 3M | 4M | 5M | 6.25M |
|---|---|---|---|---|---|
| p50, ms | 0.23 | 0.44 | 0.52 | 0.53 | 0.76 |
| p99, ms | 0.45 | 0.70 | 0.86 | 5.5 | 8.6 |

So its highest passing rate is **4M lookups/s**, in runs of 5 s, one each.

### Later commits against it

10 + 3 on a Zen 3, in turn, three runs of 4 s each. p99 in ms; bold passed. The first pair has the pool that does not wrap,
and the second has the cleaner at work, with the updates' p99 in brackets.

| Commit | 2M | 3M | 4M | 5M |
|---|---|---|---|---|
| `baseline` | **1.9, 1.6, 1.6** | 2.5, 2.1, **1.9** | 3.6, 3.4, 2.7 | 12, 128, 5.2 |
| 0e7efde | **1.1, 1.4, 1.2** | **1.4, 1.7, 1.6** | 2.1, **1.9, 1.9** | 2.2, **1.9**, 2.3 |
| 6d427be | 1.8, 3.1, 1.6 (refusals, refusals, 13) | 3.0, 6.0, 3.1 (177, 26, 163) | 5.2, 6.6, 4.0 (120, 54, 53) | |
| 0e7efde | 2.3, **1.7**, 2.3 (2.1, 1.7, 1.7) | 3.2, 2.3, **1.7** (2.3, 2.3, 1.8) | 3.3, 8.0, 2.2 (3.0, 8.0, 2.3) | |

Later, with 10M keys in a pool that does not wrap, on another Zen 3:

| Commit | 2M | 3M | 4M | 5M |
|---|---|---|---|---|
| `baseline` | 7.8, 2.1, **1.4** | 2.6, 2.4, **1.9** | 3.4, 4.4, 3.0 | 7.8, 19, 122 |
| 975df60 | 3.2, **1.3, 1.3** | 5.3, **1.6, 1.5** | 7.2, **1.6, 2.0** | 3.6, 2.3, 2.6 |

In the first table, at 4M the median p50 fell from 1.74 to 1.01 ms against `baseline`. With ten stewards at 7M, the p99 was 201, 9.1 and 2.3 on
20d305b, and 11, 2.0 and 3.5 on 0e7efde, whose memory server prefetches; that machine sped up during the series. Most single
changes were not timed in turn, so no gain is claimed for any one of those.

## First sitting: 6.25M was missed, on a Xeon

A node's one thread saturates near 700,000 lookups/s with the cleaner at work. At 620,000 its profile was 66% our code and
34% kernel, and flat: copying values 6%, comparing keys 4% (the first touch of memory that the caller wrote), message
encoding 5%, checksums 3%, and no other function over 3%. That is about 1.05 µs for each lookup with its share of writes and
relocations. We had estimated 0.8 with the kernel included.

| Attempt | Outcome |
|---|---|
| Laps, and Reno ([framing](framing.md)) | A third off the p50 where frames are dear. No change in saturation. |
| Prefetching in the write path and from the caller's core, fixed layouts for lookups, reading only a put's key | Together they aimed at a fifth of the thread. Not measured apart. |
| Four ways to pace the cleaner ([cleaning-pace](../log/cleaning-pace.md)) | The largest effect on p99, and still the usual reason that a run fails. |
| Short scheduler slices, for `clustered` | No difference that the noise let us see. |
| Pre-faulting the heap and the benchmark's ledger, and keeping freed memory | Aimed at stalls of 5 to 9 ms, the cost of a first touch on this VM. They still occur. |
| Two threads for each node ([framing](framing.md)) | 10M/s at a p50 of 0.46 ms on 27 cores. Not adopted. |

Of the runs of 6.25M with the cleaner at work, over several builds, one of 8 s passed (p99 1.46 ms, 1ceda8c). Both of 40 s
failed, with p99 of 4.6 and 16 ms, and so did every other shorter one. Without cleaning, 8M has passed short runs. The same build's p50 varied by half between runs, and rose whenever anything
else ran on the machine's spare cores.

## What closed the gap

The later runs are on a Zen 5, which is faster: 6d427be, from before the work below, passed 6.25M there in runs of 8 s. So the
machine gave part of the gain.

| Change | Journal |
|---|---|
| A caller can drive the node, and a bidder's second core can be a node that only stewards | [cores](cores.md) |
| Prefetching between steps, and copies in sets of four. Nothing scans a stripe any more. | [cache-misses](cache-misses.md) |
| The cleaner follows the headroom, and keeps hot, new and moved records apart: 0.65 relocations an update, from 0.93 | [cleaning-pace](../log/cleaning-pace.md), [cleaning-policy](../log/cleaning-policy.md) |
| Windows on every link, and a budget for hedged reads | [overload](../overload/overload.md) |

## What limits it now

The profile at 12M/s with ten stewards (20d305b), in shares of each core:

| Core | Kernel | Largest other parts |
|---|---|---|
| Driven node with its generator | 39% | The generator and its checks, about 20%. No function of the node has over 5%. |
| Steward | 51%, a quarter of it spinning | Index searches 5%, copying 4%, lanes 6% |
| Memory server | 51% | Cache misses in the region, 44% |

A driven node saturates near 1.9M lookups/s. But a loop of additions shows that at any moment up to a quarter of this
VM's cores run at half speed, as they would beside another guest's hyperthread. Each generator is offered the same rate, so
a run passes only if no such core lasts. That is why 12.5M and 20M have both been the highest rate to pass, minutes apart.

| Later attempt | Outcome |
|---|---|
| 12 driven nodes and 8 stewards | Worse. The stewards fell behind in cleaning from 14M, and 8M had a p99 of 3.1 ms. |
| Longer turns and whole laps for a node that is behind | No gain ([framing](framing.md)) |
| Prefetching in the memory server | A sixth off its own time ([memory-server](memory-server.md)) |
| Fat LTO with one code unit | The build took 3.5 minutes and not 50 s. Its speed was not measured. |

## With the cleaner's work shared

At 14M, half of every core is the kernel, at about 8 µs a frame, and no function of ours has over 4%. A lap then lasts its frames' cost divided by the time that
lookups leave, so latency climbs steeply: by that arithmetic 21M needs every core at full speed.

| Attempt | Outcome |
|---|---|
| Acknowledgements ride ([framing](framing.md)), and victims in turns ([cleaning-pace](../log/cleaning-pace.md)) | In turn on a Zen 3 at 7M, p50 went from 4.3, 1.9, 2.1 ms (d411970) to 2.4, 1.3, 1.6 (975df60), and p99 from 202, 34, 4.6 to 6.8, 3.7, 3.1. |
| 11 driven nodes and 9 stewards, and 12 and 8 again | No run of 15M to 21M passed, nor did 10 and 10. The host was in a bad spell, so this decides nothing. |
| Fewer jobs in each poll | Worse ([overload](../overload/overload.md)) |
| A profile-guided build, trained on a smaller `auction` | In turn on a Zen 3, the nodes' busy time for each lookup at 5M fell from 1.73, 1.55, 1.49 µs to 1.42, 1.20, 1.18. Offered 9M, they completed 6.3, 7.0, 7.8M without and 6.3, 7.8, 8.4M with. The plain build was a4c266a and always ran first. |

The last became the release build ([guided-build](../operations/guided-build.md)).

## A smaller window for a node that is behind: worse

With a backlog a lookup costs about a third more busy time, and we guessed that 8,192 lookups in flight had outgrown the core's cache. The window was switched inside
one cluster (f067bfe with a scratch change), offered 17M with ten stewards, four runs of 2 s each in turn.

| Window | Million lookups/s completed |
|---|---|
| 8,192 (kept) | 16.6, 9.0, 13.7, 15.5 |
| 4,096 | 7.7, 9.1, 9.6, 13.2 |
| 2,048 | 7.3, 6.1, 8.7, 8.9 |
| 1,024 | 6.1, 7.4, 8.5, 7.7 |

The guess was wrong, or the cache matters less than the laps: a node that is behind has long turns, so a lookup takes over 2 ms and a small window leaves it waiting.

Nodes with threads of their own told the same. Offered 8M while a cache miss cost 500 ns on the host, they completed 3.3 to 3.9M with the window at 8,192, 2.4 to 2.9M at 2,048, and 2.5 to 3.6M
at 1,024 and 512. A backlog then doubled the busy time for a lookup, from 1.4 to 2.9 µs, and the profile was first touches of the batch's own keys and buffer. So the cost is in how long a batch
has queued, and not in how many run. A shorter queue, or value buffers that the node lends when a batch starts, would remove it. Neither was built.

Two kinds of prefetching were tried for it later, switched inside one cluster (scratch changes, not committed): ten driven nodes and ten stewards offered 16M on an overloaded host, five runs of 2 s each in turn.

| Prefetch | Million lookups/s completed |
|---|---|
| As it is (kept) | 11.5, 10.3, 11.5, 10.3, 11.0 |
| Also the keys of the next job in the queue | 11.4, 9.4, 10.2, 10.3, 9.9 |
| A value's place just before it is copied, and not a round trip before | 10.6, 10.0, 11.7, 9.9, 10.0 |
| Both | 10.3, 11.0, 11.1, 10.2, 10.8 |

Offered 9M, the third had seemed to fall behind less often. The hottest instruction of a driven node with a backlog had only 1.7% of its time, so there is no one miss left to hide.

We also looked for waste in TCP. Only 11% of the segments carried no data, so acknowledgements are not worth pursuing. And 11 + 9 and 12 + 8 were tried once more beside 10 + 10, with the cleaner at work
(8M keys, 3 s, one run each): at 6M the p99 was 15, 16 and 2.6 ms.

## 975df60 on a busy host

Commit 975df60 was measured while the host ran many cores at 60 to 75% of their speed. Run in turn with it then, at 6.25M with 8M keys, d411970 had a p50 of
0.80, 7.4 and 0.76 and 975df60 of 0.74, 0.78 and 0.58. So the lower rates here are the host's. [valkey](../../measurements/valkey.md) has bidders of two nodes.

| Workload | Passes | Fails, with the p99 and the worst shift's |
|---|---|---|
| `auction`, 40 s | 6.25M | 7.5M (13, 5.2), 8.75M |
| `steady`, 6 s | | 5M (2.7, 2.7), 6.25M, 7.5M |
| `storm`, 6 s | | 5M (2.8, 1.4), 6.25M, 7.5M |
| `clustered`, 24 s | | 4M (1.6, 2.4), 5M (2.4, 45), 6.25M |
| The same, static placement | 3M, 4M | 5M (110, 23) |
| `hot-counter` | 500,000 | 1M (2.6, 2.6) |
| `tight-memory` | 3.1M. Owned shards take 69% of the lookups 0.9 s after the shift, and no more. | |
| `heavy-shards`, with the planner and without | | 4.06M (257, 54) and (69, 2.6) |
| `auction` during the load of 4M keys | | 5M (1.8, 2.1) |

| `clustered` | 4M | 5M |
|---|---|---|
| Busiest node over the mean, 500 ms after each shift | 1.23, 1.27 | 1.38, 1.23 |
| The same with static placement | 1.43, 1.30 | 1.32, 1.54 |
| Moves that froze a shard for over 10 ms | 0 of 122 | 65 of 185 |

## f067bfe on an overloaded host

Most groups ran with `PERCENT=25` or `45`, and some beside a fault test on eight other cores.

| Workload | Passes | Fails, with the p99 |
|---|---|---|
| `auction`, 40 s, two nodes, while the host was half quiet | | 15M to 25M, completing 14.0M to 16.7M |
| The same, later | | 4.5M (126) to 10.1M, completing at most 6.5M |
| The same, one node | | 2.8M (2,007), 3.9M (9.3), 5.1M (2,007) |
| `auction`, 6 s | | 1.56M (40), 1.9M (2.3), 2.2M (67), 2.5M (158) |
| `steady`, 6 s, with no moves | | 1.56M (4.2) to 2.5M |
| `storm`, 6 s | | 1.56M (21), 1.9M (6.0) to 2.5M |
| `clustered`, 24 s | 1.56M | 1.25M (1.4, but 4.8 after a shift), 1.9M (14) |
| The same, static placement | | 1M (12), 1.25M (42), 1.56M (177) |
| `hot-counter`, with exact totals | 500,000 | 1M (2.2) |
| `tight-memory` | 3.1M | 3.1M in another run (13) |
| `heavy-shards`, with the planner, which moved nothing | | 1.9M (5.5), 3.1M (58), 4.06M |
| The same, static placement | | 1.9M (2.2), 3.1M (582), 4.06M |
| `auction` during the load of 4M keys | | 1.75M (32) |
| `auction`, 2M keys, 4 s | | 1.56M (3.1), 2M (16), 2.5M (75) |
| The same, 20M keys | 1.56M, 2.5M | 2M (2.4) |

| What | Measured | Aim |
|---|---|---|
| `auction`: p99 after a shift over p99 before it, five shifts | 0.68, 0.94, 1.18, 1.26, 1.33 | 1.25 |
| Hot features answered by copies 200 to 300 ms after them. Lower rates take longer. | 81 to 90% | 90% |
| `clustered`: busiest node over the mean, 500 ms after six shifts | 1.12 to 1.30. With `static`, 1.25 to 1.99. | 1.15 |
| Its moves that froze a shard for over 10 ms | 0 of 337 | 1% |
| `tight-memory`: lookups on owned shards, 1.2 s after a shift | 73% and 74% | 70% |
| p50 at 0.625M | 0.50 ms with one node, 0.58 with two | 0.3 |
| A node and a server killed at 1.75M | p99 under 10 ms after 2.8 s, and mostly 2 to 3 ms during repair, as before the kill | 2 s, 2 ms |
| 4.4M offered, three runs | 3.4M to 3.7M completed; 1,082, 1,848 and 0 writes ended `UNKNOWN` | |
| The busiest process of an idle `hotshard up` | 2.1% of a core | 5% |
| Reading a local copy of 375 B | 131 ns | 200 |
| 128 nodes at 25,000/s | Every lookup answered | |

| 40 nodes sharing 32 cores, 8M keys, 1M/s | Coherence frames for 100 updates | Invalidations an update | Busiest over mean after a shift | Moves |
|---|---|---|---|---|
| `auction` | 3.7 | 0.12 | 1.33 | 40 |
| `storm` | 0.1 | 0.008 | 1.50 | 45 |
| `clustered` | 0.2 | 0.008 | 1.77 | 56 |
| `steady` | 0 | 0 | | 80 |

To be sure that the host was to blame, 95dcf04 ran at the same time on other cores, four rounds with 4 nodes each. Offered 2.4M, it
completed 1.35 to 1.52M and f067bfe 1.36 to 1.53M. A chain of dependent loads over 1 GiB took 250 ns a load when the host was half quiet, and 350 to 530 ns for most of that hour.

The host was quiet for one minute. A guided build of 95dcf04 with the index's larger share then passed 9M, 11M and 13M, the highest tried, with a p99 of 0.69, 0.65 and 0.77 ms (two nodes, 10M keys, 4 s each).
Valkey was not run in that minute.

Thrown away as saying nothing but that the host was overloaded: three sets of `mechanisms` at 6.25M and 3.75M, two of `rates`, one of `scale`, and `forty` at 2M on 24 cores. All
failed above 0.625M, most by completing too little. None had a wrong answer.

## 5717e1c beside older commits

The host was overloaded again. `auction` on 10 + 3 with 5M keys and a pool that does not wrap, three runs of 3 s in turn, in the order of the rows. p99 in ms; bold passed.

| Commit | 2M | 4M |
|---|---|---|
| `baseline`, plain | 8.9, 11, 11 | 127, 104, 21 |
| d411970, plain | **1.6, 1.2, 1.0** | **1.6**, 1.9, **1.3** |
| f067bfe, guided | **1.1, 1.3, 0.5** | **1.7, 1.4, 0.8** |
| 5717e1c, guided | **1.8, 1.6, 1.7** | 2.4, 2.5, 44 |

That looked like a loss against f067bfe, so we went on.

| Comparison at 4M, unless said | f067bfe, or the old way | 5717e1c, or the new way |
|---|---|---|
| The other order | **1.5, 1.4, 1.5**, 2.4 | 2.1, 110, **2.0**, 9.9 |
| The same at 2M | **1.5, 1.4, 1.8, 1.2** | **1.1, 1.2, 1.3, 1.2** |
| Nine more runs of 2 s each | 5 passed | 5 passed |
| Both at once on half the cores each, 6 nodes at 2M, six rounds: median p50 | 0.42 | 0.44 |
| Only the rides, switched inside one cluster | 1.7, 2.8, 3.1, 2.3, 2.3 | 2.0, 2.0, 3.4, 1.9, 1.8, 2,007 |
| Only the engine's sleep, plain builds | 81, 4.7, 5.5, 26 | 25, 9.1, 2.9, 4.0 |

In all, f067bfe passed 4M in 11 runs of 16 and 5717e1c in 6. Neither change shows a cost by itself, and 4M is just where the test host passes or fails by chance. But a small loss is not ruled out, and
the two guided builds also had different training runs. A quiet host would settle it.

### A bulk load on that host

`auction` failed during the load of 4M keys, with a p99 of 3.0 ms at 2.1M and 8.8 at 1.5M, and in both it fell to 1 ms when the load ended. At these rates the load's 200,000 puts a second
about double the writes. Three remedies were tried at 2M, one run of 25 s each.

| Remedy | p99 | Worst shift's | Median tenth of a second: before, during and after the load |
|---|---|---|---|
| Two nodes for each bidder | 1.79 | 2.8 | 1.1, 1.4, 1.0 |
| The loader kept to spare cores | 2.08 | 2.1 | 1.1, 1.6, 1.6 |
| A load of 1M keys at 50,000 a second | 2.22 | 2.8 | 1.2, 1.5, 2.1 |

None passed. The load adds up to half a millisecond, and that host leaves less than that under the limit. On the quiet host d411970 passed at 7M.

## The shifting workloads on 5717e1c

The docs now give these for 04c57ed, on a host that was worse still. On 5717e1c `auction` passed 2.2M, `steady` 2.6M, `storm` 3.1M, `clustered` 1.75M and static placement 2.2M, in runs of 6 or 24 s.
Shifts cost 0.75 to 1.23 times the p99 on `auction` and 1.04 to 1.37 on `storm`. `clustered`'s balance was 1.16 to 1.29, and its long freezes 0 of 92 at the passing rate and 108 of 303 above it.
Forty nodes had 0.29 coherence frames for 100 updates, and a balance of 1.48 on `clustered` and 2.06 on `auction`.
