# Breaking the bypass, early results and expiry

Date: 2027-01-08

Someone who wrote none of it tried to get a wrong answer out of [the bypass](../design/recovery/reading-through-a-failover.md), [results that are given before a replay](../design/recovery/writes-that-outlast-a-failover.md), and the reader's last changes.
The method was to read each path by which an older value can be shown, and then to script each suspicion in the simulator, with and without its fix.

## An acknowledgement rested on clocks

A result from a dead steward's tail was given when the write's time was up, though the tables still lacked it. Only readers' leases kept them from the older value.
The promises allow a frozen node and server to miss an `UNKNOWN`, but never an acknowledged write. To show it, the simulator's readers ignore their leases, and the replay is cut off from one server for 1.4 s.

| Option | Why it lost |
|---|---|
| Answer `UNKNOWN` again | It gives up all that the early results gained, on slow disks too. |
| Read no table of an evicted steward | Every failover would spoil bids for its whole recovery. |
| The origin replays the tail | That is the very wait which is too long. |
| **The origin raises the floor words to a map with the tail, and a reader that finds them so doubts that steward's tables** | Chosen. It begins in a write's last second, so a usual failover pays nothing. |

Of 60 runs, 18 show a stale read without `HeedShutTail`, 2 without `ShutBeforeReport`, and none with both rules. None gave `UNKNOWN`. The rules are not in `tools/model`.

**It probably has a price.** Raising a word takes two round trips, and reading the replies one. In `overload-and-double-failure`, the runs with it had 18, 98, 0, 0, 61, 0 and 0 `UNKNOWN`.
Four runs without it, taken in turns with the last four, had none, and earlier ones had some in one of six. These had three shared cores, and the host withheld 0.4 to 2.7 s of each.
Swapping from the word that was last seen would save a round trip, and was not tried. [A later timeline](../design/recovery/writes-that-outlast-a-failover.md#then-they-aged-at-their-origins) found another cause.

All real runs were correct. In three runs each, `bids-through-a-death` spoiled 12 to 31 ms, and `bids-through-pauses` 2 to 5% of the bids, against its limit of 1%.

## The bypass

Two silent stewards can share a word, and one parcel then wrote the same value to it twice. A server's thread that stopped between the two could undo another reader's change. A parcel now writes each word once. No run showed this.

| Path | Why it holds |
|---|---|
| Lookups, cached values, scans and counts | All pass `Bypasses::admit`, and a later batch was in no table when they came. |
| `Locate` and grants | Copies are recalled when a change is logged, on the stream that carries the replies. Nothing is named or granted until it is published. |
| Writes that log nothing, and expiry checks | They wait in the key's queue for the publication. |
| A table that goes stale or catches up | Both words were changed, and a reader bypasses only once the floor has passed the retabling. |
| An heir | A bypassed change is committed, so it is in the tail. |

Reading found nothing in the replay from memory, the boards, the claims' versions, the later following of slots, `ReadLeases::give` or `Node::looked_at`.

## Keys past their expiry

| Seeds | Verdict |
|---|---|
| 5559 and 5786, with `--campaigns --freeze` | The product was wrong. After a freeze of under 25 ms, older grants outvoted a wall clock that was right. Such a gain now widens their bounds. The seeds' traces had shifted, so a new script shows it. |
| 800199, with `--campaigns` | The simulator was wrong. One node's clock was 742 ms ahead, and idle links show a peer's only to within a second. So it set an expiry by the later time, as the promises allow. A lone step of up to 1.2 s may now make a key that much late, but no earlier than before. |

One run of `those_cuts_always_settle_in_time` also failed. A server came up, and its segments were cleaned within 2 ms, between two of the check's samples. The check now samples at each map.
