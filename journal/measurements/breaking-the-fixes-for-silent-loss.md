# An independent attempt to break four fixes for silent loss

Date: 2027-01-08

The fixes are [bequests](../design/tables/bequests.md), [ids with a kind](../bugs/writes/refund-with-the-spends-id.md),
[missing values](../bugs/files/null-empties-a-budget.md) and [readiness](../design/operations/readiness.md). The checker wrote none of them.
The machine was heavily loaded, so no limit on time was judged. No wrong answer was found. Three ways to let go of a last index were, and are fixed.

## Bequests

| Attempt | Runs | Result |
|---|---|---|
| Simulator: up to five moves, drains, pauses, freezes, cuts and crashes around the loss of both tables, with servers that come back, deletes, expiry, scans and cleaning | 1,500 before the table format changed, and 1,200 after | None failed. They had 4,112 bequests, of which 1,335 were late and 92 sole, and supplied 6,049 pages. |
| Simulator: only moves, drains and shutdowns around the loss, and every index must survive | 300 and 600 | Three lost an index. In each, no node could take the shard, and the tables had answered after its steward began to close. That is the rule as written, so the check was too strict. |
| Real processes under recorded load: SIGTERM, two at once, `drain`, a pause or SIGTERM and a pause, and then two of four or five servers restarted or paused | 10, with 1.35 million operations | No wrong answer. In the four runs whose servers were only paused, every key came back. |
| Real processes: a whole cluster is stopped in ten orders | 10 | The nodes ended within 4.2 s in nine. |

In the tenth order two servers die, the map shows it, and then the coordinators and the last server go. The nodes stay and say why, until a second signal.
They cannot tell that from being cut off with a last index, so it was left.

The runs under recorded load, here and in the restarts below, came before the table format changed. Their scans were not judged, since each listed keys that had been loaded beside the record. Those keys were read back apart.

### What broke

1. **A drain succeeded while the node held last indexes.** One of three servers was left, and a write to a shard with a table was stuck in the log.
   A steward then gives up its lease, unless it has the last index of one of its own shards. So it did that the moment the drain had moved those shards,
   which ended their sole bequests before they were supplied. The coordinators took that for the end of the drain. In 4 of 6 runs `drain` exited with 0 while the process went on
   with the indexes, and in one the readable keys of a sample fell from 220 to 123. An operator would now switch the host off.
   The indexes that a node has given away now count too (`SupplyBeforeStartOver`). In nine more runs, four drains ended with every key still readable, and five were refused for open writes.
2. **A node that was evicted while it left dropped its indexes.** It joined again only if the first map without it already showed a loss. But an eviction is
   often committed before the loss is, and a recovery can give tables up later still. On real processes, a node that was paused in its hand-over
   exited without joining in 3 of 4 runs. Now it always joins again, and stays until the heirs waive (`RejoinToBequeath`). That took 3.7 s with servers of 10 MB/s.
3. **The packaged unit of a steward kept systemd's stop timeout,** so it was killed after 90 s of staying. Only the other node's unit had been changed.

The command's loop on SIGTERM also took the coordinators' word on one life as final. It now asks again when the life has changed, so a stop whose hand-over fails takes 1 s longer.
Its test on real processes guards that path, but passed on the old code too, where a race decides.

With the three fixes, 800 more of the first kind of simulator run passed.

### Wrong guesses

- That the first script for the stuck write would reach it. Its tables did not fit in the nodes' memory, so the shards were pooled and had no index to hand on.
- That an heir could be offered an index which it had outdated, over skipped epochs or a second eviction. The epoch in the offer and `InheritUnchanged` closed each way that was thought of.

One doubt was not shown. An heir of an evicted steward may report a cleaning round done from tables that point at the recovery's copies, then lose those tables, and be supplied slots that point into a victim.

## Ids

Eight commands were tried first and then again, on a counter, text, a hash and an absent key. Between the two came nothing, `DEL`, `SET`, an expiry or 3,000 other ids, and then a node was killed.
All 2,096 replies were right, and no key changed.

## Files

About 70 files were loaded over live keys. Every spelling of a missing value that was tried among counters was refused or left out, and a dump with an empty value and `NULL` came back whole.
These replaced a live key with no note, as the manual says they do:

- A fraction such as `12.50`, over a counter.
- `TBD` over a counter, when no other row has one, or in the first row of a pipe.
- `-`, `?` or `{}` over text, and `-` over a hash.
- A hash that lacks a field which no other row has either, and a hash over a counter.

## Restarts in turn

Eight rolls made 68 restarts with no pause, under 328,000 recorded operations. Seven used SIGKILL. They waited for the process's own `/ready`, another server's, or `status --check`.
In four, the leader or a node was also killed every few seconds. All 30,000 keys were right after each, and no request got `DATALOSS`.

## The fault tests that those fixes changed

- **The operator's tests and their model** are as strict. The refusal is still asked for where no node has the memory, now after a signal too. The test that was expected to fail
  asks that each moved shard has a sole bequest and that no other moves.
- **The history checker** joins the attempts of one kind as before. It is lenient only where two kinds used one id and neither was answered, which no load sent before.
- **The fault runner and the simulator** only add requests, for one id in seven or eight.
