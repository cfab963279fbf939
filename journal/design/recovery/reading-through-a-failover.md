# Reading through a failover

Date: 2027-01-08

## The problem

With [the reader](../lookups/reader.md), a dead steward's tables can be read until its lease for tables ends. That is 0.5 to 0.65 s after its last frame, and a recovery ends at about the same time.
But a steward that stops between a swap and its post leaves slots that no watermark settles. Those are the hot budgets, which every auction wants.
In `bids-through-a-death`, the worst of four deaths so spoiled 362 ms of traffic. The aim was 100 ms, and the least possible is the few milliseconds that it takes to notice the silence.

## The options

All but the last were compared on paper.

| Option | Why it lost |
|---|---|
| Believe a slot that both tables have, and have the steward hold its answers during a swap | A silent *server* would then block those keys until it is marked down. That happens at nearly every such failure, where a steward dies in the window only at times. |
| Swap the tables in turn, and post in the frame of the second | The same, and each write takes a round trip more. |
| Acknowledge only after the post, and read the old value until then | A round trip more, and the table no longer has the old slot. |
| Readers raise a second watermark | It needs a loop of swaps, and a reader knows only of its own keys. |
| **The first, with a word that readers change** | Chosen. |

The reader changes the steward's *bypass word* on both servers, and the steward reads it on either before it answers with the old value. So they always meet, and either may be silent.
The word needs no order. Each write puts a value there that it has never had, so a late one can only make the steward wait.

A reader bypasses only a steward that has left a call unanswered. Going by the watermark's delay alone would be simpler, but a paused server also holds watermarks back, and the words would then be changed just when stewards need them.
An owner now names no slot of a key that has a change in the log, since it answers with no proof. Such a lookup takes one more round trip.

| Rule left out | The first run of its script that fails |
|---|---|
| `BypassInBoth` | 0 |
| `HeedBypass` | 0 |
| `LocateUnchanging` | 5 |

These rules are not in `tools/model`.

## What it gained

The runs had three cores, shared with builds, and debug assertions. Runs in which the host withheld over 4 s are left out. Those spoiled up to 95% of the bids, with or without the change.

| Figure | Before | After |
|---|---|---|
| Traffic that lacked a key, in the worst of four deaths | 362 ms | 4, 40 and 94 ms |
| Bids spoiled while a node is paused for 50 ms twice a second | 3.4% | 0.7, 3.2, 3.2, 7.2 and 12% |
| The same load with no pauses | | 0.1 and 9.5% |
| Late keys with a paused server, in `server-down` | 0.5, 0.7, 1.2 and 2.2% | 0.4, 0.7, 0.8 and 4.7% |

The 94 ms and the 12% had clients with deadlines of 2 ms as well. The host decides the figures for pauses, so the aim of 1% is shown by one run only.
In two runs that were split by time, a pause spoiled 2 ms of traffic in its first 12 ms, and 0.2 or 0.9 ms in the other 38.

## What is left

- The lease was not made longer, since it is what keeps `UNKNOWN` final. A failover that takes over 0.65 s leaves a gap, and so does one under overload, when leases are given later.
- A shard with one current table, a delete, and an insert that only one table has are not bypassed.
