# Patient windows, and a late steward that slows only itself

Date: 2027-01-10

## The problem

On separate machines a quarter of the updates were refused while most threads were half idle. [A trace](../../measurements/a-stewards-ceiling.md) found three traps, and has the figures of each build on those machines.

## The design

- **Patience.** An origin says when live writes have waited 50 ms, and now goes on saying so while it refuses some. For a second, its credit and that steward's log are then *patient*. So are both while nothing is live, and the log while the pool is tight.
  A patient window's target is twice what the path's spread calls for, up to 100 ms. Only the spread counts that the path showed while the window had room, so a quiet path that is full gains nothing by it.
- **A queue stands after 250 ms at most,** however long the target is. Bulk credit with nothing to yield to has the target of live credit.
- **Slices grow with the turn.** Writes that were left over get a turn for one of them in each 4 µs since. An aged write is dated anew in the inbox, and stays on the short path.
- **The cutoff lags no more than writes need:** 150, 250, 375 or 500 ms. It went to 500 for any write that had waited 150 ms, even if that could be dated anew.
- **A claim keeps its own steward's lease.** The oldest lease of a batch is still tried first, so the usual batch costs one more store for each key.

## Options

| Option | Verdict |
|---|---|
| Replace the controller: a window is what was completed in a fixed time | Not built. It must know how long a write takes with no queue, which is the same guess about noise. |
| A target of 80 ms for credit and the log while writes wait, which spread may raise to 250 | **Worse than before on real machines.** A crowded host's tunnel is a real bottleneck, so the queue was real. Writes became overdue, were sent again, and let read leases lapse. |
| The same up to 100 ms | Refused 8% on real machines. In the simulator, an overload of full links ended writes as `UNKNOWN`. |
| Patient reads too | Dropped. Lookups and appends share a node's link, and the one with the longer target wins. That should be the writes. |
| No cut below what the path completes in its base and half its target | Nine senders on a quiet link took each other's queue for distance: 50 ms against the test's 40. |
| A steward counts as stalled after 200 ms, not 100 | Meant to end waits of 800 ms in lines. It refused an update on the simulator's crowded hosts. |

`a_double_failure_in_an_overload_gives_no_unknown` chose among the rest. One seed's result is chance, so each row has 10 or 12.

| Rule | Seeds with an `UNKNOWN` |
|---|---|
| No patience | 0 of 12 |
| Twice any spread, and a window that takes up its last rate at once | 4 of 10 |
| The same for credit alone, and for the log alone | 1 of 10, and 3 of 10 |
| Without taking up the rate | 3 of 10 |
| Only the spread of a window with room | 2 of 10 |
| Both of the last two (chosen) | 0 of 10 |

## What it gains

| In the model of a crowded path | Share of the link used | Queue |
|---|---|---|
| One sender | 71% | 12 ms |
| One patient sender | 82% | 26 ms |
| Eight patient senders | 85% | 32 ms |
| One that is patient with any spread, and takes up its rate | 87% | 30 ms |
| Eight of those | 94% | 74 ms |

`a_late_server_that_is_needed_causes_no_refusal` passes its 96 seeds, and is no longer expected to fail. It still failed with patience alone.
The three cures were run together on real machines, so what each gains there by itself is not known.

## On one machine

Each figure is from one run of the tests' build, on a crowded machine. Sixteen nodes and six servers shared eight cores, and completed 3M lookups and 360,000 updates a second with either build.
The new build also has that hour's other changes.

| Offered 7M, twice in a row | Lookups a second | Updates a second | `UNKNOWN` | Writes sent back | Lookups referred |
|---|---|---|---|---|---|
| Before | 1.57M, 1.84M | 416,000, 403,000 | 1,524, 174 | 378,000, 465,000 | 352,000, 668,000 |
| After | 1.86M, 1.98M | 635,000, 734,000 | 0, 0 | 72,000, 0 | 58,000, 89,000 |

Lookups still fall to two thirds of their best, where the aim is 90%. The generators were too late to send over half of the auctions, so the nodes saw less of an overload and shed only 6% of the writes.

Ports of 100 Mbit/s stored 206,148 puts a second with no move. With one narrow port they stored 532,027 with 128 moves. Neither had an eviction, and both are as before.

On the cloud network, with four nodes and four servers, hotshard completed 945,000 lookups a second at most. At 700,000 nothing failed, and the auctions' p99 was 83 ms.
Valkey completed half of that rate. At 400,000 the p99 was 45 ms against Valkey's 98. Valkey's most was 700,000, when offered twice that, so the crowded machine may have held it back.

## What is left

- On links that are both noisy and full, a patient queue of 100 ms leaves a failover less time.
- A write that has waited 800 ms in a line is still sent with only a second left. It cannot be dated anew, and lengthens its steward's lag to 500 ms.
- Bulk credit was shared unevenly, which [a later rule](even-bulk-credit.md) lessens.
- A Redis connection's window is still a fixed 4,096, which is about 400,000 lookups a second if each takes 10 ms.
- [Links that narrow](../../measurements/breaking-windows-and-reserves.md#links-that-narrow) were not tried again. The bound for them could apply only to paths that show no spread while the window has room, which this design now measures.
