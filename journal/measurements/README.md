# Measurements

These entries hold the figures of whole builds, and the checks of the promises.

| Entry | Date | Subject |
|---|---|---|
| [figures-one-machine](figures-one-machine.md) | 2027-01-06 | Rates, shifts and failures with 10 bidders on one machine. Replaced by [figures-paced-rounds](figures-paced-rounds.md). |
| [figures-valkey](figures-valkey.md) | 2027-01-06 | The same against Valkey Cluster. Replaced by [figures-paced-rounds](figures-paced-rounds.md). |
| [figures-many-machines](figures-many-machines.md) | 2027-01-05 | Up to 40 nodes and 12 memory servers on separate machines. Replaced by [separate-machines](separate-machines.md) and [two-hundred-million-keys](two-hundred-million-keys.md). |
| [figures-operations](figures-operations.md) | 2027-01-05 | The time of each operation. |
| [figures-faults](figures-faults.md) | 2027-01-06 | Stalls and errors in each fault scenario. Replaced by [promise-check-shedding](promise-check-shedding.md). |
| [figures-parts](figures-parts.md) | 2027-01-06 | Cleaning, coordinators, a memory server, loads and dumps, each by itself. |
| [valkey](valkey.md) | 2027-01-05 | How the comparison with Valkey Cluster was made fair. |
| [scale](scale.md) | 2027-01-05 | What many machines on a slow network showed. |
| [roofline](roofline.md) | 2027-01-06 | What a lookup must cost with 40 bidders, and what it does cost. |
| [figures-paced-rounds](figures-paced-rounds.md) | 2027-01-06 | Rates against Valkey Cluster and 0.1.0, before the work on 40 bidders. Replaced by [forty-bidders](../design/lookups/forty-bidders.md) and [cost-of-the-fixes](cost-of-the-fixes.md). |
| [separate-machines](separate-machines.md) | 2027-01-06 | Those changes, measured on 52 machines. |
| [four-billion-keys](four-billion-keys.md) | 2027-01-06 | The full key count on 81 machines, and what limits a load and a repair. |
| [two-hundred-million-keys](two-hundred-million-keys.md) | 2027-01-06 | Rates, a double failure and a profile on 53 machines, against Valkey Cluster. |
| [cost-of-the-fixes](cost-of-the-fixes.md) | 2027-01-07 | What the fixes cost. |
| [promise-check-2027-01](promise-check-2027-01.md) | 2027-01-06 | Whether the promises hold under heavy load and at 40 nodes. Replaced by [promise-check-last-fixes](promise-check-last-fixes.md). |
| [promise-check-shedding](promise-check-shedding.md) | 2027-01-06 | Whether they still hold with shedding, bulk writes and tables that shrink. Replaced by [promise-check-last-fixes](promise-check-last-fixes.md). |
| [promise-check-last-fixes](promise-check-last-fixes.md) | 2027-01-08 | Whether they hold after the fixes since 0.2.0. |
| [promise-check-storage](promise-check-storage.md) | 2027-01-08 | Whether they hold with the inventory, twins and the ledger, and four wrong answers after `restore`. |
| [breaking-the-fixes-for-silent-loss](breaking-the-fixes-for-silent-loss.md) | 2027-01-08 | Whether bequests, ids with a kind, missing values and readiness hold. |
| [breaking-the-new-protocol](breaking-the-new-protocol.md) | 2027-01-08 | Whether finality, floors, watermarks, racks and late parts hold together. |
| [breaking-the-bypass](breaking-the-bypass.md) | 2027-01-08 | Whether the bypass, results before a replay, and expiry after a short freeze hold. |
| [breaking-the-reader](breaking-the-reader.md) | 2027-01-08 | Whether the promises hold with the reader and the batch path, on each route and through the library. |
| [figures-release-2](figures-release-2.md) | 2027-01-08 | Release 0.2.0 against Valkey Cluster, with 40 bidders and with 10. |
| [figures-with-the-reader](figures-with-the-reader.md) | 2027-01-08 | Short runs against 0.3.0 and Valkey Cluster with 40 bidders, and alone with 10. |
