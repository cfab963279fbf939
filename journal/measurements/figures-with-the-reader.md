# Figures with the reader

> Replaced by [figures-release-4](figures-release-4.md).

Date: 2027-01-08

The published figures were of 0.2.0 and of commit `49b7a26`, and the path of a lookup has changed since. So commit `6c9147ca` ran in turn with 0.3.0 and Valkey Cluster 9.1.0, three times, on 32 virtual CPUs of an AMD EPYC.
Each rate ran for only 4 s. The other columns and the commands are [below](#every-run).

The table has the auctions' p99 in each run, in milliseconds. The limit is 10 with 40 bidders, and 2 with 10. No answer was wrong.

| Lookups a second | 40 bidders, 20M keys | 0.3.0, the same | Valkey, 40 bidders, 10M keys | 10 bidders, 10M keys |
|---|---|---|---|---|
| 1M | Not run | 17.41, 13.95, 13.18 | Not run | 1.71, 1.75, 1.79 |
| 2M | 7.84, 6.30, 7.04 | 28.03, 23.81, 22.40 | Not run | Not run |
| 3M | 10.49, 10.43, 11.46 | 56.58, 50.43, 49.15 | 9.98, 5.50, 4.96 | 2.29, 2.42, 2.50 |
| 4M | 12.54, 14.65, 16.19 | Not run | 9.21, 819, 9.09 | Not run |
| 5M | 20.35, 75.26, 67.07 | Not run | 2982, 2474, 2900 | 3.21, 3.25, 3.82 |

The CPUs together waited 11.45, 1.43 and 1.06 s for the host while 0.3.0 and Valkey ran, and 1.32, 0.58 and 0.52 s in the other runs. Valkey's first run at 3M failed after a shift, with 10.62.

## What they show

- **The target of 25M is not reached.** The test host's share of it, by cores, is 8.3M, and 2M passes.
- **It is faster than 0.3.0.** At 2M the median run's p50 fell from 10.05 to 3.46 ms, and its p99 from 23.81 to 7.04. The changes were measured together, and one is to the benchmark: [the servers now get 6 cores to themselves](../design/lookups/tuning-the-reader.md).
- **Valkey passes twice the rate**, in two runs of three, and uses about four cores fewer. Offered 5M it completes 2.55M to 3.44M, where hotshard completes all of it, but late.
- **No gain over 0.2.0 is shown.** With equal memory, [a short run of it](figures-release-2.md) also passed 2M and failed 3M. That was another sitting, and it had no proof of membership to wait for.
- **With 10 bidders the limit is latency.** It carries 5M on 16 of 24 cores, but its p99 is over 2 ms from 3M.

## What was not measured

Runs of 40 s, the pool slice, a run with a node and a server down, 100 µs of injected delay and the roofline model were left out. So were Valkey with 10 bidders, with 20M keys, with other counts of primaries and with I/O threads.
The p99.9, the verbs and frames for each lookup, and how full the pool was, were not recorded.

## Every run

Each cell has all three runs, in order. Times are in milliseconds, and "after a shift" is the p99 just after the hot set changed. No run had a wrong answer or a failed request.

### 40 bidders and 12 memory servers

A run [passes](../../docs/benchmark.md#when-a-run-passes) with both p99s of auctions within 10 ms, and that of updates within 50 ms.

| Store | Lookups a second | Passed | p50 | p99 | After a shift | p99 of updates | Cores used |
|---|---|---|---|---|---|---|---|
| hotshard | 2M | 3 of 3 | 3.84, 3.42, 3.46 | 7.84, 6.30, 7.04 | 7.84, 6.97, 7.13 | 30.85, 24.96, 27.01 | 25.6, 24.8, 25.0 |
| hotshard | 3M | 0 of 3 | 4.25, 4.00, 4.16 | 10.49, 10.43, 11.46 | 8.89, 12.35, 13.38 | 33.53, 32.00, 35.07 | 25.9, 25.4, 25.7 |
| hotshard | 4M | 0 of 3 | 4.77, 4.54, 4.64 | 12.54, 14.65, 16.19 | 11.84, 18.18, 18.82 | 37.12, 37.63, 40.19 | 26.3, 26.0, 26.4 |
| hotshard | 5M | 0 of 3 | 5.34, 7.39, 6.11 | 20.35, 75.26, 67.07 | 17.92, 82.94, 80.89 | 46.08, 104.96, 96.77 | 27.2, 27.8, 27.3 |
| 0.3.0 | 1M | 0 of 3 | 9.02, 7.26, 7.07 | 17.41, 13.95, 13.18 | 17.66, 13.38, 13.18 | 28.03, 22.27, 21.38 | 23.8, 23.8, 24.5 |
| 0.3.0 | 2M | 0 of 3 | 12.48, 10.05, 9.15 | 28.03, 23.81, 22.40 | 29.31, 20.73, 22.91 | 45.57, 39.68, 33.53 | 25.3, 25.5, 26.0 |
| 0.3.0 | 3M | 0 of 3 | 20.73, 16.89, 13.57 | 56.58, 50.43, 49.15 | 58.62, 54.02, 44.29 | 101.38, 82.43, 86.02 | 26.4, 26.8, 26.9 |
| Valkey | 3M | 2 of 3 | 4.67, 2.59, 2.37 | 9.98, 5.50, 4.96 | 10.62, 5.76, 4.93 | 25.73, 19.45, 18.82 | 21.9, 21.1, 20.7 |
| Valkey | 4M | 2 of 3 | 5.44, 8.89, 4.64 | 9.21, 819, 9.09 | 9.34, 831, 7.42 | 24.83, 346, 23.04 | 23.0, 22.7, 22.2 |
| Valkey | 5M | 0 of 3 | 1982, 1843, 1769 | 2982, 2474, 2900 | 2933, 2441, 2818 | 823, 1188, 807 | 24.3, 23.5, 23.6 |

Offered 5M, Valkey completed only 2.55M, 3.44M and 2.56M, and in its second run at 4M it completed 3.22M. Every other run kept up with its rate.
hotshard misses 3M narrowly, and [single runs during tuning](../design/lookups/tuning-the-reader.md) were just inside the limit. In those, bursts of cleaning made most of the tail.

### 10 bidders and 3 memory servers

Here the limits are the real ones: 2 ms for auctions and 10 ms for updates. Only hotshard ran, and 2M was not tried.

| Lookups a second | Passed | p50 | p99 | After a shift | p99 of updates | Cores used |
|---|---|---|---|---|---|---|
| 1M | 3 of 3 | 1.04, 1.09, 1.09 | 1.71, 1.75, 1.79 | 1.73, 1.77, 1.81 | 4.74, 4.80, 4.86 | 10.4, 10.6, 10.6 |
| 3M | 0 of 3 | 1.39, 1.46, 1.53 | 2.29, 2.42, 2.50 | 2.24, 2.35, 2.50 | 5.60, 5.79, 5.95 | 12.0, 12.5, 12.7 |
| 5M | 0 of 3 | 1.91, 1.83, 1.99 | 3.21, 3.25, 3.82 | 3.26, 3.23, 3.36 | 6.46, 6.46, 7.68 | 15.8, 15.4, 15.9 |

## Method

Release builds of commit `6c9147ca` and of 0.3.0 (`7490e87`) ran on one virtual machine with 32 virtual CPUs of an AMD EPYC, 128 GiB and Linux 6.18.
These four commands ran in turn, three times. The first used the binary of 0.3.0.

```sh
hotshard bench auction --nodes 40 --memory-servers 12 --keys 20M --even-memory --rates 1M,2M,3M --duration 4 --warm-up 2 --ageing 1 --json
hotshard bench auction --via valkey --nodes 40 --memory-servers 12 --cores 32 --primaries 12 --keys 10M --rates 3M,4M,5M --duration 4 --warm-up 2 --ageing 1 --json
hotshard bench auction --nodes 40 --memory-servers 12 --keys 20M --even-memory --rates 2M,3M,4M,5M --duration 4 --warm-up 2 --ageing 1 --json
hotshard bench auction --nodes 10 --memory-servers 3 --cores 24 --keys 10M --rates 1M,3M,5M --duration 4 --warm-up 2 --ageing 1 --json
```

Bidders call hotshard through a `Pipeline`. Plain calls and the Redis port are slower. With 40 bidders, the present benchmark gives the memory servers 6 cores to themselves. That of 0.3.0 does not, so part of the gain over it may come from the benchmark.

Valkey 9.1.0 had [the benchmark's usual settings](../../docs/benchmark.md#redis-ports-and-valkey) and half as many keys as hotshard. Other counts of primaries and its I/O threads were not tried. The cores used include the load generators'.

The machine shares its host with others. Summed over all its CPUs, it waited 11.45, 1.43 and 1.06 s for the host during the first two commands, and 1.32, 0.58 and 0.52 s during the last two.
Each pair took 77 to 98 s. So the first runs of 0.3.0 and Valkey were the most disturbed.
