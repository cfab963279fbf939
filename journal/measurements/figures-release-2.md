# The figures of release 0.2.0

> Replaced by [figures-with-the-reader](figures-with-the-reader.md).

Date: 2027-01-08

These runs were made for 0.2.0. [Performance](../../docs/performance.md) has the present figures.

With 40 bidders on one machine, 0.2.0 passes 3.5M lookups a second and Valkey Cluster passes 3M. That gap is one step of the rates tried, and runs vary by as much.
With 10 bidders, Valkey passes 4M. hotshard passes one run of three at 3.5M, the lowest rate tried in long runs.
No run on this page had a wrong answer.

The tables below use the library's `Pipeline` or `drive`, which are the benchmark's defaults. Plain calls are [slower](#single-short-runs).

## Method

The figures are for commit `da6d64b` at full shape and under overload, and `f2fca90` at quarter scale and in the short runs. Valkey is 9.1.0.
Each group of runs had a fresh virtual machine with 32 hyperthreads of an AMD EPYC (Zen 3). "Steal" is how long all its CPUs together waited for the host during one run of a command.
The workload is `auction` with 20M keys, and the store has its default settings except where noted. The [benchmark](../../docs/benchmark.md) page says when a run passes.
Each side ran three times in turn, for 40 s at each rate, and a rate counts if two of its runs pass. "0.1.0" is that release's store with the present kind of generator.

A cell with three values has one for each run. Times are in milliseconds. Cores count every process, generators included.
Costs are medians, and verbs and frames are for each lookup. `tools/bench/figures` has runs like these, and others.

## Full shape

There are 40 bidders and 12 memory servers on all 32 cores. The limits are 10 ms for auctions and 50 ms for updates.
This is a test of scale, and no pass of the 2 ms limit. hotshard's figure depends on three things:

- **Node memory is dealt unevenly, so that 10 of the 40 nodes steward.** The total is 20% of the data. Ten nodes get four parts each, four spares get three, and the rest get one.
  With equal shares (`--even-memory`), one short run passed 2M and failed 3M: the p99 was 8.13 ms at 1.5M, 9.47 ms at 2M and 12.99 ms at 3M.
- **Each process stays on a pair of cores.** Valkey's processes do too.
- **Bidders use `Pipeline`, not plain calls.** With tokio tasks, one short run passed 2M and failed 3M.

Valkey has 12 primaries with a replica each, and `TCP_NODELAY` on its outgoing sockets. That was the best of four set-ups in the [short runs](#single-short-runs).

```sh
hotshard bench auction --nodes 40 --memory-servers 12 --keys 20M --duration 40 --rates 3M,3.5M,4M
hotshard bench auction --nodes 40 --memory-servers 12 --keys 20M --duration 40 --rates 3.5M,4M,4.5M --via valkey --ageing 0
```

| Store | Rate | Passes | p50 | p99 | p99.9 | Worst shift's p99 | Updates' p99 | Over 10 ms, % |
|---|---|---|---|---|---|---|---|---|
| hotshard | 3M | 3 of 3 | 3.42, 3.62, 2.99 | 7.39, 8.13, 6.05 | 12.73, 13.31, 10.88 | 7.84, 8.13, 6.24 | 13.82, 14.53, 11.33 | 0.24, 0.35, 0.13 |
| hotshard | 3.5M | 2 of 3 | 3.79, 4.13, 3.12 | 8.45, 9.98, 6.46 | 13.44, 17.28, 9.92 | 9.15, 10.37, 6.94 | 16.06, 18.30, 12.10 | 0.38, 0.99, 0.10 |
| hotshard | 4M | 1 of 3 | 4.13, 4.32, 3.47 | 9.47, 10.24, 7.71 | 17.66, 16.51, 11.58 | 11.90, 10.88, 8.26 | 17.54, 17.92, 14.72 | 0.72, 1.12, 0.22 |
| Valkey, other machine | 3M | 2 of 3 | 4.32, 3.46, 3.31 | 16.64, 7.46, 7.26 | 36.86, 10.24, 11.01 | 13.12, 7.42, 7.78 | 25.09, 21.25, 20.22 | 4.07, 0.11, 0.16 |
| Valkey | 3.5M | 1 of 3 | 4.58, 4.38, 3.26 | 12.54, 12.67, 7.58 | 17.54, 17.02, 11.58 | 12.10, 12.48, 7.62 | 24.19, 25.34, 20.48 | 2.71, 3.58, 0.22 |
| Valkey | 4M | 0 of 3 | 6.37, 5.05, 4.16 | 176, 15.29, 8.32 | 279, 25.09, 11.90 | 222, 13.38, 11.46 | 91.14, 30.21, 22.40 | 28.00, 7.14, 0.33 |
| Valkey | 4.5M | 0 of 3 | 7.74, 7.13, 6.21 | 659, 561, 717 | 700, 639, 852 | 262, 51.97, 451 | 129, 56.83, 143 | 33.56, 27.21, 28.93 |

| Store | Rate | Cores | Lookups/s a core | Pool verbs | Pool frames | Peer frames | Busiest node over the mean |
|---|---|---|---|---|---|---|---|
| hotshard | 3M | 24.9 | 121,000 | 1.18 | 0.05 | 0.15 | 2.27 |
| hotshard | 3.5M | 25.1 | 140,000 | 1.14 | 0.04 | 0.13 | 2.34 |
| hotshard | 4M | 25.0 | 160,000 | 1.12 | 0.03 | 0.10 | 2.38 |
| Valkey, other machine | 3M | 22.0 | 136,000 |  |  |  |  |
| Valkey | 3.5M | 22.3 | 157,000 |  |  |  |  |
| Valkey | 4M | 22.7 | 176,000 |  |  |  |  |
| Valkey | 4.5M | 22.9 | 197,000 |  |  |  |  |

Steal was 13.8, 2.0 and 1.2 s for hotshard, and 2.7, 1.5 and 1.1 s for Valkey. No rate of Valkey's counted on that machine. Its 3M ran on another of the same kind, without hotshard,
and with 165, 2.6 and 2.2 s of steal. The mean load includes the nodes that hold no shards. In hotshard's second run at 3M, 13 nodes carried a steward's load.

In one run of 4 s at each rate, with 1.6 s of steal, the p50 and p99 were 1.86 and 3.58 ms at 400k, 6.46 and 21.4 ms at 5M, and 10.6 and 272 ms at 6.25M.
Even 400k used 23 cores. At 6.25M, 99.6% of the load was completed.

## Quarter scale

There are 10 bidders and 3 memory servers on 24 cores, with the limits of 2 ms and 10 ms. Valkey has 15 primaries on 18 cores, and 6 generators.

```sh
hotshard bench auction --nodes 10 --memory-servers 3 --cores 24 --keys 20M --duration 40 --warm-up 2 --ageing 3 --rates 3.5M,4M
hotshard bench auction --nodes 10 --memory-servers 3 --cores 24 --keys 20M --duration 40 --warm-up 2 --ageing 0 --rates 3.5M,4M \
    --via valkey --primaries 15 --server-cores 18 --generators 6
```

| Store | Rate | Passes | p50 | p99 | p99.9 | Worst shift's p99 | Updates' p99 | Over 10 ms, % |
|---|---|---|---|---|---|---|---|---|
| hotshard | 3.5M | 1 of 3 | 1.28, 1.03, 1.06 | 4.13, 1.89, 1.86 | 6.46, 2.72, 3.04 | 3.65, 2.10, 1.99 | 10.69, 2.93, 2.90 | 0.02, 0.00, 0.01 |
| hotshard | 4M | 0 of 3 | 1.41, 1.16, 1.09 | 11.26, 2.22, 2.13 | 105, 2.99, 3.54 | 4.77, 2.25, 2.22 | 18.18, 3.15, 3.44 | 1.10, 0.00, 0.00 |
| Valkey | 3.5M | 2 of 3 | 0.90, 0.97, 0.84 | 1.74, 1.70, 1.48 | 2.77, 2.70, 2.32 | 2.02, 1.85, 1.72 | 4.54, 4.58, 4.58 | 0.00, 0.03, 0.00 |
| Valkey | 4M | 2 of 3 | 0.92, 0.99, 0.94 | 1.70, 270, 1.81 | 2.58, 358, 9.60 | 1.68, 360, 1.66 | 4.89, 4.93, 4.70 | 0.00, 3.92, 0.09 |

| Store | Rate | Cores | Lookups/s a core | Pool verbs | Pool frames | Peer frames | Busiest node over the mean |
|---|---|---|---|---|---|---|---|
| hotshard | 3.5M | 18.0 | 194,000 | 1.15 | 0.03 | 0.10 | 1.06 |
| hotshard | 4M | 18.2 | 220,000 | 1.12 | 0.03 | 0.08 | 1.05 |
| Valkey | 3.5M | 18.7 | 187,000 |  |  |  |  |
| Valkey | 4M | 18.6 | 215,000 |  |  |  |  |

Steal was 3.0, 0.8 and 0.6 s for hotshard, and 0.5, 0.7 and 0.5 s for Valkey. Neither of hotshard's rates counts.
The journal has [shorter runs at 3M](figures-paced-rounds.md#quarter-scale), of another commit.

## Overload and failure

Each is one run with `--tight-deadline`, and under 0.5 s of steal. An auction is on time if it is answered whole within 40 ms at full shape, or 8 ms at quarter scale.

Here the rate is 3.5M, and 7M is offered for 3 s (`--duration 8 --excess-at 2 --excess-for 3 --excess 2`):

| Set-up | Lookups/s on time meanwhile | Auctions missed | Updates failed, of 2.5M | Within the limit again | p99 from 1 s after |
|---|---|---|---|---|---|
| Full shape | 6.83M | 2.4% | 19,860 | At once | 5.70 |
| Quarter scale | 5.39M | 23% | 376,789 | After 0.4 s | 1.77 |

At full shape and 2.8M, a node and a memory server were killed together (`--duration 16 --kill-at 2`).
In the next 2 s, 28% of the auctions missed their deadline and 877 updates failed. The p99 was under 10 ms again after 2.2 s.
In the remaining 12 s, 13 auctions missed it, no update failed, and the p99 was 8.90 ms. Repair copied 143 MB/s, and was 92% done with 2.09 GB when the run ended.

## Single short runs

Each rate ran once for 3 s with 8M keys (Valkey: 5M), so these only show a direction. Steal was at most 2.5 s for each group of up to six commands.

| Set-up | Rate: p50 and p99, or the share completed |
|---|---|
| Full shape, equal memory (`--even-memory`) | 1.5M: 3.79, 8.13. 2M: 4.29, 9.47. 3M: 5.02, 12.99. |
| Full shape, tokio tasks (`--caller tokio`) | 2M: 3.66, 7.33. 3M: 4.74, 10.75. |
| Full shape, Valkey with 12 primaries | 4M: 4.29, 8.51. With `--group-cores 0`: 6.34, 31.1. |
| Full shape, Valkey with 15 primaries | 4M: 4.19, 10.24. With `--group-cores 0`: 5.79, 14.4. |
| Quarter scale | 400k: 0.60, 1.01. 4.5M: 1.13, 1.97. 5M: 1.48, 4.86. 10M: 62%. |
| Quarter scale, 0.1.0 | 3M: 0.86, 1.62. 10M: 70%. |
| Quarter scale, separate stewards (`--stewards 10 --node-cores 1`) | 5M: 0.98, 1.58. 6M: 0.89, 1.47. |
| Quarter scale, plain calls (`--caller threads`) | 2M: 1.18, 2.34. 3M: 1.65, 3.50. 4M: 13.1, 82.4. |
| Quarter scale, tokio tasks (`--caller tokio`) | 2M: 1.01, 1.72. 3M: 1.16, 2.29. 4M: 1.98, 6.40. |
| Quarter scale, spends with ids (`auction-ids`) | 3.5M: 1.02, 1.80. |
| The Redis port on 24 cores, with 7 nodes and 6 stewards | 3M: 0.82, 1.71. 4M: 1.14, 2.35. |

At quarter scale, release 0.1.0 has the lower latency in three other workloads. Past saturation it completes more in `auction` and `storm`, and less in `ycsb-b`.

| Workload | hotshard | 0.1.0 |
|---|---|---|
| `steady` | 3M: 1.09, 2.02. 10M: 40%. | 3M: 1.06, 1.87. 10M: 40%. |
| `storm` | 3M: 1.18, 2.34. 10M: 39%. | 3M: 1.10, 2.04. 10M: 50%. |
| `ycsb-b` | 1M: 0.59, 1.13. 8M: 42%. | 1M: 0.46, 0.90. 8M: 33%. |

## Measured elsewhere

| Subject | Journal entry |
|---|---|
| What each change gained with 40 bidders | [forty-bidders](../design/lookups/forty-bidders.md) |
| Overload with and without shedding | [shedding](../design/overload/shedding.md) |
| Release 0.1.0 at both sizes, and 128 nodes | [figures-paced-rounds](figures-paced-rounds.md) |
| 40 bidders and 12 memory servers on separate machines | [separate-machines](separate-machines.md) |
| 4 billion keys on 40 nodes: load, memory and repair | [four-billion-keys](four-billion-keys.md) |
| Where the CPU time goes | [roofline](roofline.md) |
| Recovery from faults under load | [promise-check-2027-01](promise-check-2027-01.md) |
| Other workloads and network use, for release 0.1.0 | [figures-one-machine](figures-one-machine.md), [figures-many-machines](figures-many-machines.md) |
