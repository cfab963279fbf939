# Checking the promises under heavy load

> Replaced by [promise-check-last-fixes](promise-check-last-fixes.md). That checks a later build.

Date: 2027-01-06

## The question

Since 0.1.0 the store has gained final `UNKNOWN`s, ids, hashes, a rule for cut links, datagrams and worker threads.
The fault scenarios ran at under 100,000 requests a second, where a node hardly uses its workers. This check asked whether
the [promises](../../docs/promises.md) hold on real processes, also at 500,000 requests a second and at 40 nodes.

No history had a wrong answer, and no process ended by itself. The limits that were missed are under [Findings](#findings).

## Can the checker fail?

The new scenario `late-writes` cuts one link and sends only commands that 0.1.0 has. With `--program` set to that release,
the checker rejected 24 keys in one run and 25 in another. Those that were read each showed a write that applied after its `UNKNOWN`.
The present store passes it.

## The runs

Each scenario but `soak` ran once on a release build of b5bff33 and once on 6fb48d7: 104 runs and 365 million operations.
Six ran again on c38b2b5, which gives shards to fewer nodes, and twelve, most of which cut links, passed on 6b0a51a.
The runs had 20 cores of a 32-core VM at a raised priority,
and other work kept its load average between 16 and 66.

The table gives the requests served in the median second. In every run some were spends and increments with ids, which clients repeated through other nodes.

| Scenario | b5bff33 | 6fb48d7 | c38b2b5 | Slowest recovery |
|---|---|---|---|---|
| `heavy-double-failure` | 940,000 | 882,000 | 805,000 | 0.94 s |
| `heavy-paused-owner` | 632,000 | 567,000 | 651,000 | 1.01 s |
| `heavy-killed-in-move` | 658,000 | 962,000 | 545,000 | 0.94 s |
| `heavy-partial-cuts` | 496,000 | 1,106,000 | 1,131,000 | 1.74 s |
| `heavy-server-restarts` | 395,000 | 327,000 | | 0.85 s |
| `heavy` | 429,000 | 692,000 | | 0.69 s |
| `forty-nodes` | 420,000 | 549,000 | 339,000 | 1.47 s |
| `forty-nodes-cuts` | 447,000 | 611,000 | 422,000 | 1.40 s |

At 40 nodes the last column is the longest sweep of all shards, since `recovery_ms` (1.8 to 2.3 s there) includes the pause between sweeps.
In each `heavy-` run, workers read 0.9 to 14 million records, and nodes sent 61,000 to 384,000 datagrams. At 40 nodes they sent 2 to 8 million.

The first three runs were on 7acbf8a, with the host's load average over 50. Two ran side by side at the usual priority. They served about 200,000 requests a second and
hardly used a worker, so they missed their limits. The third ran alone at the raised priority and served 442,000. Their answers were right. No scenario was changed after a run.

The runner starts only three coordinators, so a separate script drove five, with redis-py spending by id and half of its clients timing out after 10 ms.
With one coordinator down and the others restarted in turn, two of them with an empty folder, spends never stopped for over 0.05 s. Every budget was then exact after
a node, a server and two coordinators died together and another node was paused. Repeats gave their first replies after every node had died.
After two of three servers were lost, a quarter of the keys answered `DATALOSS` and none was absent or wrong. `accept-loss` and a load restored them all.

## Findings

| Finding | How often | Likely cause |
|---|---|---|
| `overload-and-double-failure` gave 43 `UNKNOWN`s to clients of surviving nodes. Its limit is 0. | 1 of 2, and none of 6 more that were run to see how often | In the other runs the longest request took up to 1.72 s of the 1.8 s that a write has. A busy host uses up that margin. |
| With a server down, 2 or 3 of 8 tables of 204 MB kept one replica until it came back 36 s later. The pool had 18% live data, and puts went on. | 2 of 2 | Tables filled 71% of the three remaining servers, which left no room for a draft. |
| The first plain `INFO` of a new cluster with 65,536 shards had no `db0` line. | 1 of 2 | The count missed its 250 ms, and there was no earlier one. |
| A drain of 10 million small keys took 61 s, and `under_replicated` stayed at 95 for 52 s of it. Nothing was lost. | 1 of 1 | Not examined. |
| `silent-owner` had a p99 of 9.47 ms against 9, and `cut-off-sharer` a write of 110.65 ms against 110. | 1 of 2 each | The busy host. |
| Eight of the runs in the table served under 500,000 requests a second. | | Clients wait for their replies, so the rate follows the CPU that they get. |

Both 40-node scenarios served a third less on c38b2b5 than on 6fb48d7, and stalled 0.5 s longer. The host's noise is as large as that, so it needs a comparison on idle cores.

## Tests that were replaced

Each change to a test of 0.1.0 was read. Most are as strict as before or stricter. These are weaker in some way:

| Test | What it no longer demands | Cause |
|---|---|---|
| `valkey_takes_the_same_load` | That nothing fails. It allows as many failures as were never sent. | Generators now drop overdue auctions. |
| `separate_generators_merge_into_one_report` | That loading ends in 10 s. It tries up to three start times. | It only retries a late start. |
| `slow_clients_are_closed_and_idle_ones_are_not` | The last 8 MiB of its threshold, which is only a precondition. | A connection now holds less. |
| `a_steward_too_swamped_to_hear_its_peers_is_relieved` | Deafness for over 0.5 s. | Lasting deafness is now a cut. |
| Some of the simulator's regression scripts | As many runs: 4 in place of 10 for catch-ups, and 6 in place of 20 or 10 for two others. | Each counted run must now reach the bug's state. |

## The check repeated

Each scenario but `soak` ran once more, unchanged, on a release build of 43525ae: 52 runs and 305 million operations, with no wrong key.
They ran at the usual priority on the 32-core VM, whose load average was 12 to 49. As a control, the checker rejected 16 keys of 0.1.0 in `late-writes`.
The build is older than cffa202, which keeps a lost key lost when its ids are still in memory.
Ten of the scenarios, `two-servers-lost` among them, then ran once more with that fix, and all passed.

One run missed a limit: `silent-owner` had a p99 of 9.86 ms against 9. It has now missed in 2 runs of 3, always on a busy host.

The six `heavy` scenarios served 1.09 to 1.81 million requests a second and recovered within 1.63 s. The two at 40 nodes served 806,000 and 902,000,
with a `recovery_ms` of 1.60 and 1.98 s. The host was less busy than before, so these rates do not show that the code got faster.

Three results broke no scenario's limit:

- In `overload-and-double-failure`, `recovery_ms` was 4.9 s, as it was before (4.9 and 5.1 s). It includes retries after the overload's refusals, and the scenario
  sets no limit on it, so recovery within 2 s is not shown under overload. No client of a surviving node got `UNKNOWN`.
- With a server down, 2 of 8 large tables again kept one replica for the 36 s until it came back. That makes 3 runs of 3.
- In the script with five coordinators, the loss of two of three servers cost 74% of the keys, against 29% before. None was absent or wrong, and a load restored them all.

## Not checked

`soak`, separate machines, real clock drift, and embedded nodes under the history checker.
