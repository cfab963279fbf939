# Figures with the reader

Date: 2027-01-08

The published figures were of 0.2.0 and of commit `49b7a26`, and the path of a lookup has changed since. So commit `6c9147ca` ran in turn with 0.3.0 and Valkey Cluster 9.1.0, three times, on 32 virtual CPUs of an AMD EPYC.
Each rate ran for only 4 s. [Performance](../../docs/performance.md#the-present-version) has the commands and the other columns.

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

- **The target of 25M is not reached.** This machine's share of it, by cores, is 8.3M, and 2M passes.
- **It is faster than 0.3.0.** At 2M the median run's p50 fell from 10.05 to 3.46 ms, and its p99 from 23.81 to 7.04. The changes were measured together, and one is to the benchmark: [the servers now get 6 cores to themselves](../design/lookups/tuning-the-reader.md).
- **Valkey passes twice the rate**, in two runs of three, and uses about four cores fewer. Offered 5M it completes 2.55M to 3.44M, where hotshard completes all of it, but late.
- **No gain over 0.2.0 is shown.** With equal memory, [a short run of it](figures-release-2.md) also passed 2M and failed 3M. That was another sitting, and it had no proof of membership to wait for.
- **With 10 bidders the limit is latency.** It carries 5M on 16 of 24 cores, but its p99 is over 2 ms from 3M.

## What was not measured

Runs of 40 s, the pool slice, a run with a node and a server down, 100 µs of injected delay and the roofline model were left out. So were Valkey with 10 bidders, with 20M keys, with other counts of primaries and with I/O threads.
The p99.9, the verbs and frames for each lookup, and how full the pool was, were not recorded.
