# Do five late fixes, the ageing of ids and the new hash commands hold?

2027-01-08. Someone who wrote none of them read the fixes, and ran the rest on the real programs. No answer was wrong. The machine was far too busy to check any limit on time.

## Five fixes, by reading

| Commit | What was tried | Verdict |
|---|---|---|
| 7dfed717, answers of an earlier replay | Two replays at one node with one attempt number | A replay is dropped only when the recoverer changes, and that always raises the attempt. |
| c068ba6f, a wiped slot beside an illegible one | A stray copy that passes for a wiped slot | An undamaged table has no illegible cell. A deleted key comes back only if both tables are damaged in one bucket. |
| 6c84cea4, leaving while a rebuild waits | A draft that is granted as the shard moves | A draft names its epoch, and a move retires one that is unused. |
| 47aa9805, no eviction during a redial | Putting an eviction off for good | A left-out node with a second link that keeps flapping can do that. It costs only time. |
| 993bd177, results before a replay | A table is read before the replay, and the batch is judged after it | The step that ends the recovery retables the shards, so the claim fails. |

## Hashes and ids under faults

Four nodes and four servers ran with `--remember-ids 8`, three times for 100 s. Faults were drawn from: kill, stop or pause a node; kill the leader or all coordinators; kill a node, a server and the leader together.
There were 152 faults, 846 moves and 72 evictions.

| Promise | Check | Size |
|---|---|---|
| `HS.HSPEND` charges all fields or none, and once. | The replies for each key form one chain in both fields, which ends at its balance. Other fields of the hash expired meanwhile. | 95,480 spends |
| A repeat gives the first reply. | Repeats came in the last 0.7 s of the promised span. | 22,323 |
| A field goes when its time comes, not before, and for good. | `HGET`, `HGETALL`, `HEXISTS` and `HS.MGET` through any node, on hashes that others wrote. Half of the fields were renewed. | 81,535 reads |
| Ids age no faster than time. | One id was repeated until it applied again. That took 12.5 to 20.6 s. | 114 ids |

No wall clock was stepped in these runs.

## The recipe for a power cut, with bidders running

This one was checked by the author of [its fix](../design/recovery/ledger.md#with-bidders-running). Four bidders sent spends, repeats, `INCRBY` and `SETNX` to 24 budgets, and the restore came 2 s after `accept-loss`.
Before the fix, a loss of the pool gave 3,702 wrong answers. After it, three losses of the pool and seven of half the servers and all nodes gave none, and no key refused a write from 0.3 s after the restore.

## Two tests that failed at times

**A full pool's upgrade** failed in 3 of 34 runs, since repeated spends got `TRYAGAIN`. A trace showed that the new nodes' first segments began a shortage during a survey, which was then too old to judge it by.
The next survey had no victims, so the cleaner rested for 2 s before it looked at that one, and the pool stayed tight. It now judges a survey when that ends.
That was not all. With a load average of 175, 5 of 39 upgrades still failed. The second survey may also find garbage, in the old nodes' open segments, and the cleaner rested then too. It now goes on.
In one trace it never rested, and took 1.2 s on starved cores. That can still fail the test, since an origin holds every storing write while the pool is tight.

**A new cluster whose servers start in turn** was the test's fault. On a slow start the coordinators claimed the servers before the test killed them, which made it a power cut. The test now empties the coordinators' folders too.

## The ledger's cost

`auction-ids` ran at commit fb7ca534 with 10 nodes, 3 servers and 3M keys on 8 cores, for 4 s, with and without a ledger in turn. The ledger shared those cores, and its own CPU is not counted.

| Offered | Figure | No ledger | A ledger |
|---|---|---|---|
| 0.8M | µs of CPU for a lookup | 7.98, 7.70, 7.95 | 7.44, 7.97, 7.62 |
| 1.4M | The same | 5.04, 5.04, 4.93 | 4.89, 5.49, 4.82 |
| 1.4M | Thousands of updates a second | 168, 168, 166 | 148, 117, 156 |
| 3M | Millions of lookups a second | 1.23, 2.03, 1.99 | 0.86, 1.06, 1.72 |
| 2.5M, with the folders in memory | The same | 1.60, 0.40, 1.56 | 1.43, 1.69, 0.68 |

The store's CPU is the same. No run passed its limits, and the rates at saturation scatter too much, so 90% is still not shown.
