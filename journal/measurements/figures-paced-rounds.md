# Figures with paced rounds

> Replaced by [forty-bidders](../design/lookups/forty-bidders.md) and [cost-of-the-fixes](cost-of-the-fixes.md). Those have the figures of later builds.

Date: 2027-01-06

These figures are from before [the work on 40 bidders](../design/lookups/forty-bidders.md) and [shedding](../design/overload/shedding.md), and describe the code as it was then.
[Performance](../../docs/performance.md) has the current ones.

With 40 bidders on one machine, hotshard passes 1M lookups a second and Valkey Cluster passes 3M.
With 10 bidders, hotshard passes 3M and Valkey 3.5M. Release 0.1.0 passes no rate that was tried with 40 bidders, and 2M with 10.
No run on this page had a wrong answer.

The tables below use the library's `Pipeline` or `drive`, which are the benchmark's defaults. Plain calls are [slower](#single-short-runs).

## Method

The figures are for commit `2570f2d` and Valkey 9.1, on a virtual machine with 32 hyperthreads of an AMD EPYC (Zen 3).
The workload is `auction` with 20M keys, and the store has its default settings. The [benchmark](../../docs/benchmark.md) page says when a run passes.
Each side ran three times in turn, and a rate counts if two of its runs pass. "0.1.0" is that release's store with the present kind of generator.

A cell with three values has one for each run. Times are in milliseconds. Cores count every process, generators included.
Costs are medians, and verbs and frames are for each lookup. `tools/bench/figures` has these runs and others.

## Full shape

There are 40 bidders and 12 memory servers on all 32 cores. The limits are 10 ms for auctions and 50 ms for updates.
This is a test of scale, and no pass of the 2 ms limit. Runs last 40 s, and those of 0.1.0 last 11 s.
Valkey has 12 primaries with a replica each, and `TCP_NODELAY` on its outgoing sockets.

```sh
hotshard bench auction --nodes 40 --memory-servers 12 --keys 20M --duration 40 --rates 1M,1.5M,2.5M
hotshard bench auction --nodes 40 --memory-servers 12 --keys 20M --duration 40 --rates 2.5M,3M --via valkey --ageing 0
```

| Store | Rate | Passes | p50 | p99 | p99.9 | Worst shift's p99 | Updates' p99 | Over 10 ms, % |
|---|---|---|---|---|---|---|---|---|
| hotshard | 1M | 3 of 3 | 3.87, 3.70, 3.73 | 8.32, 8.16, 8.38 | 11.71, 11.71, 12.10 | 9.79, 9.15, 9.92 | 11.71, 11.58, 11.97 | 0.29, 0.27, 0.34 |
| hotshard | 1.5M | 0 of 3 | 4.42, 4.16, 4.45 | 10.37, 9.54, 10.37 | 15.10, 13.95, 14.78 | 11.58, 10.75, 11.90 | 15.23, 13.82, 15.17 | 1.22, 0.75, 1.24 |
| hotshard | 2.5M | 0 of 3 | 5.50, 5.34, 5.86 | 14.40, 13.63, 15.17 | 21.89, 20.10, 22.66 | 16.77, 14.85, 17.28 | 19.97, 19.33, 21.12 | 5.93, 4.84, 8.00 |
| Valkey | 2.5M | 3 of 3 | 2.30, 2.22, 2.38 | 5.50, 4.13, 4.42 | 7.84, 4.99, 5.31 | 5.34, 4.16, 4.77 | 18.56, 18.05, 18.43 | 0.02, 0.01, 0.01 |
| Valkey | 3M | 3 of 3 | 3.10, 2.88, 3.47 | 6.08, 5.63, 6.88 | 10.69, 7.26, 9.47 | 5.66, 6.62, 7.07 | 19.58, 19.58, 20.86 | 0.12, 0.02, 0.08 |
| 0.1.0 | 1M | 0 of 3 | 7.14, 7.33, 6.75 | 29.57, 28.16, 28.80 | 39.94, 37.38, 39.94 | 13.06, 27.78, 21.12 | 31.23, 29.70, 30.46 | 27.77, 28.75, 25.27 |

| Store | Rate | Cores | Lookups/s a core | Pool verbs | Pool frames | Peer frames | Busiest node over the mean |
|---|---|---|---|---|---|---|---|
| hotshard | 1M | 25.9 | 39,000 | 1.33 | 0.25 | 0.78 | 1.48 |
| hotshard | 1.5M | 26.7 | 56,000 | 1.26 | 0.17 | 0.58 | 1.55 |
| hotshard | 2.5M | 27.1 | 92,000 | 1.18 | 0.09 | 0.35 | 1.58 |
| Valkey | 2.5M | 21.8 | 115,000 |  |  |  |  |
| Valkey | 3M | 22.7 | 132,000 |  |  |  |  |
| 0.1.0 | 1M | 29.5 | 34,000 | 1.91 | 0.54 | 0.76 | 1.23 |

## Quarter scale

There are 10 bidders and 3 memory servers on 24 cores, with the limits of 2 ms and 10 ms. Runs last 11 s and have one shift,
so they are shorter than a headline figure should be. Valkey has 15 primaries on 18 cores, and 6 generators.

```sh
hotshard bench auction --nodes 10 --memory-servers 3 --cores 24 --keys 20M --duration 11 --warm-up 2 --ageing 2 --rates 2M,3M,10M
```

| Store | Rate | Passes | p50 | p99 | p99.9 | Worst shift's p99 | Updates' p99 | Over 10 ms, % |
|---|---|---|---|---|---|---|---|---|
| hotshard | 2M | 3 of 3 | 0.87, 0.85, 0.88 | 1.42, 1.36, 1.39 | 2.22, 1.74, 1.71 | 1.37, 1.30, 1.40 | 2.64, 2.61, 2.64 | 0.00, 0.00, 0.00 |
| hotshard | 3M | 3 of 3 | 1.04, 0.96, 1.04 | 1.74, 1.58, 1.82 | 2.50, 2.10, 4.51 | 1.78, 1.60, 1.75 | 2.86, 2.75, 2.88 | 0.01, 0.01, 0.01 |
| Valkey | 3M | 3 of 3 | 0.78, 0.70, 0.75 | 1.47, 1.36, 1.37 | 2.90, 5.12, 9.28 | 1.46, 1.12, 1.32 | 4.32, 4.22, 4.42 | 0.00, 0.01, 0.09 |
| Valkey | 3.5M | 2 of 3 | 0.90, 0.88, 0.79 | 1.78, 1.62, 1.44 | 7.81, 2.86, 3.23 | 3.58, 1.70, 1.35 | 4.64, 4.64, 4.48 | 0.02, 0.00, 0.01 |
| 0.1.0 | 2M | 3 of 3 | 0.85, 0.88, 0.82 | 1.51, 1.59, 1.54 | 1.80, 2.00, 2.16 | 1.54, 1.66, 1.51 | 1.64, 1.70, 1.68 | 0.00, 0.00, 0.00 |
| 0.1.0 | 3M | 1 of 3 | 1.04, 0.98, 1.01 | 2.22, 1.99, 1.90 | 3.50, 2.58, 2.21 | 1.98, 2.14, 1.91 | 2.32, 2.08, 2.10 | 0.00, 0.00, 0.00 |

| Store | Rate | Cores | Lookups/s a core | Pool verbs | Pool frames | Peer frames | Busiest node over the mean |
|---|---|---|---|---|---|---|---|
| hotshard | 2M | 16.5 | 121,000 | 1.24 | 0.05 | 0.18 | 1.10 |
| hotshard | 3M | 17.5 | 172,000 | 1.20 | 0.03 | 0.12 | 1.19 |
| Valkey | 3M | 17.7 | 169,000 |  |  |  |  |
| Valkey | 3.5M | 18.5 | 189,000 |  |  |  |  |
| 0.1.0 | 2M | 16.4 | 122,000 | 1.47 | 0.10 | 0.25 | 1.11 |
| 0.1.0 | 3M | 16.8 | 179,000 | 1.34 | 0.05 | 0.15 | 1.12 |

Offered 10M lookups a second, hotshard completes 5.8M, 6.3M and 5.7M. Release 0.1.0 completes more: 6.7M, 7.3M and 6.7M.

## Single short runs

Each row is one run of 4 s with 10M keys, in another sitting, so these only show a direction. The host was busier during the first two rows.

| Set-up | Rate: p50 and p99, or the share completed |
|---|---|
| Full shape | 4M: 13.3, 40.2. 8M: 74%. |
| Full shape, Valkey | 3.5M: 6.0, 13.9. 4M: 9.2, 48.4. 8M: 22%. |
| Quarter scale | 3.5M: 1.10, 2.08. 4M: 1.42, 3.30. 5M: 99%. |
| Quarter scale, Valkey | 4M: 0.91, 1.86. 5M: 1.41, 52.5. |
| Quarter scale, separate stewards (`--stewards 10 --node-cores 1`) | 3M: 0.93, 1.48. 4M: 0.98, 1.58. 5M: 0.92, 1.58. |
| Quarter scale, plain calls (`--caller threads`) | 2M: 1.42, 2.98. 3M: 3.18, 66.6. |
| Quarter scale, tokio tasks (`--caller tokio`) | 2M: 1.05, 1.78. 3M: 1.23, 2.67. |
| Quarter scale, spends with ids (`auction-ids`) | 2M: 0.93, 1.44. 3M: 1.10, 1.86. |
| The Redis port on 24 cores, with 7 nodes and 6 stewards | 3M: 0.78, 1.71. 4M: 1.19, 3.60. 5M: 1.91, 52.2. |
| 128 nodes and 12 memory servers, with 2M keys | 200k: 2.82, 9.34. 1M: 30.6, 104. |

In one run of 25 s at full shape and 800k lookups a second, a node and a memory server were killed together (`--kill-at 4 --tight-deadline`).
In the next 2 s, 14% of the auctions missed their deadline, and no update failed. From then until repair ended, none missed it, and the p99 was 11.3 ms.
Repair copied 1.03 GB at 151 MB/s, and ended 7.2 s after the kill.
