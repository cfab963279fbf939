# Trying to break finality, floors, watermarks, racks and late parts

Date: 2027-01-08

Five changes to the protocol came within an hour, each tested by itself. This check, by none of their authors, took them together: 23df9356, b6acbfed, 946de205, b13879db and d0e09e86.
It read their rules, searched with the simulator, and recorded real clients' histories amid faults. The real runs had three cores of a host with a load of about 100, and builds with debug assertions.
It came before the reader on callers' threads, and says nothing of that, nor of the ledger or of repair by copying.

## The promises, and what checked each

| Promise | Check | Result |
|---|---|---|
| Each key is linearizable, no read is older than an acknowledged put, and a cut-off node stops in time. | The new scenario `pooled-chaos-in-racks`, 3 runs with 2.2M operations. `overload-and-double-failure`, 16 runs with 4.3M. 3,700 random seeds. | No wrong answer |
| A write survives a node with a server, or a rack. It applies once, ids repeat safely, and no spend overdraws. | The same histories | Held |
| `UNKNOWN` is final if one of two clocks ran. | The same, the scripts of freezes, and reading | **Broken** by a freeze that was noticed late. [Fixed](../design/clocks/one-running-clock.md#what-an-independent-check-found). |
| Expiry is for good, and a frozen host answers nothing stale. | A node frozen with the whole pool | **Broken**. Fixed in the same place. The fix that lost is 4ed01c81. |
| A failover takes under 2 s with syncs of 200 ms. | `slow-disk`, and a probe of 36 keys under 5,000 puts a second | **Broken**. Mostly fixed, see below. |
| A double failure gives other nodes' clients no `UNKNOWN`, even under overload. | `overload-and-double-failure` | **Broken, and open** |
| A late server or node costs no more than a dead one. | The first three cases of [late-parts](../design/placement/late-parts.md), three times each | Held |
| Limits of a few milliseconds, bounded memory, hot sets, upgrades, dumps and malformed bytes | None | Not checked |

The simulator's whole suite of 235 tests passed on the watermarks, with the first fixes.

## The floor undid the work on slow disks

Each change was right alone. Floors made an heir's first write wait for one more commit, and had a tail's results reported a commit later. `slow-disk` then took 2.45 s on an idle host.

| Change | Simulated failovers that fail, of 48 | The probe's stall | Its `UNKNOWN`s |
|---|---|---|---|
| None | 4, at 180 ms | | |
| A node that has seen the words raised does not wait for the map to say so. | 0 at 180 ms, and 1 at 200 ms | 1.98, 2.03 and 2.05 s | 0, 6 and 4 |
| On a slow disk, the eviction also brings a segment for the tail's copy. | 0 at 200 ms | 1.79, 1.88 and **2.05 s** | 0, 0 and **6** |

`slow-disk` now takes 1.63 to 1.68 s in three runs. The probe's slowest run was not traced.
The first change is safe because the map takes any member's word for the floor, so that member knows as much. The second is only for slow disks, since an empty tail wastes the segment.

## `UNKNOWN` under overload, which is open

0.3.0 had [a margin of 0.1 s](../design/testing/fault-findings.md#unknown-when-a-node-dies-under-overload) here. A result now waits for the replay too, since direct readers could miss it until then. One run on an idle host gave 14 `UNKNOWN`.

In three simulated cases, the write had waited 0.62 to 0.76 s when its steward died. The eviction took 0.5 to 0.6 s, and reading the tail 0.42 s or more, in about a dozen round trips behind other stewards' reads. Two of the three tails were decided in time, and not replayed in time.

So we had every steward hold its writes back during a recovery, while a server's queue was over 10 ms (1d349bcd, which has the simulator's script too).

| | Without | With |
|---|---|---|
| Simulated runs that fail, of 12, with only writes | 3 | 0 |
| The same with half lookups | 3 | 2 |
| `UNKNOWN` in eight real runs, taken in turns | 0, 8, 0, 0, 3, 10, 1, 1 | 0, 92, 40, 0, 12, 28, 0, 0 |

The real runs were worse, and we do not know why, so it was taken out. Three things are left to try: to read a segment up to its footer's end at once, to replay the copy from the recoverer's memory, and to refuse a queued write sooner.
[A later entry](../design/recovery/writes-that-outlast-a-failover.md) tries all three.

## The seeds that failed

None gave a wrong answer or lost data. None was fixed.

| Flags | Seeds | Failed | How |
|---|---|---|---|
| `--racks --freeze --slow` | 1,500 from 100000, on 4ed01c81's change | 100833 | A refusal, with a server 424 ms late in two racks of two |
| `--freeze` | 600 from 200000 | None | |
| `--slow` | 400 from 500000, with the last fix | None | |
| `--racks --slow` | 600 from 400000 | 400334, 400386 | A refusal, with a rack lost and another server up to 536 or 346 ms late |
| | | 400553 | Cuts settled late. |
| `--racks --damage-tables` | 600 from 300000 | 300459 | A server's drain never ended, when an upgrade followed the loss of a rack. |
| | | 300491, 300542, 300593 | No node served every key in time under cuts. They were not traced. |

## Were the fault tests kept as strict?

| Change | Verdict |
|---|---|
| The runner passed a late run that the host's pauses explain (5bce20f1). | Looser. One pause of 100 ms excused any eviction. It now takes `--excuse-pauses`, which CI passes, where it used to ignore all times. |
| No repeat of an id in the last 1.2 s of its time (23df9356) | Looser. A calm script now repeats them to the end. |
| Scripts that went with their rules (23df9356, b6acbfed) | Looser. Outgrown tables, a pooled shard's late appends and a steward with no grants are back. |
| Refusals of writes with under 1.1 s are excused in one test (23df9356). | Looser, as the design is: a write needs 1.1 s where it needed 0.5. |
| The test of two flipped bits in a last table is gone (6be5bef9). | Looser, as the design is: that key now waits for the other table. |
| A full pool, or a lone log of 0.1.0 or 0.2.0, may hold up an upgrade (90e33cd3, f2418967). | Looser on time, as the design is, and stricter on data |
| Paced closing deletes (6dd30565) | Sound. The burst was an overload, and the bound on failing seeds fell from 12 to 2. |
| A measured step of the wall clock widens the slack of expiry (50ad79ac). | Sound. With no step nothing changes. |
| Fewer expected keys (5eec42e8), flips that miss the padding (a8010aa4), and the upgrade suite (edd3aed1, e66dffd9) | As strict or stricter |
