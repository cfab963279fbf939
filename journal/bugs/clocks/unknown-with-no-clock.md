# A write applies after `UNKNOWN` if a reader and the memory servers are frozen (open)

Date: 2027-01-10

## Who found it, and how it showed

It is what the design [with one running clock](../../design/clocks/one-running-clock.md) left. In the simulator a steward, every memory server and every coordinator stop for 1.5 s with their clocks.
A write ends as `UNKNOWN`, a client of the steward reads the old value, and the write applies. `frozen::unknown_is_not_final_for_a_reader_that_was_frozen_with_the_memory_servers` shows it, and is expected to fail.
That test switches off the rule that a leap of the wall clock ends a lease, since a real wall clock need not leap. It has not been shown on real processes.

## The cause

Only the origin can tell such a run from a calm one. So the write must hear from its origin once more, at a point from which no read can overlook it.

## The attempt

Commits `e98d1bb5` and `b599b35a` build that, and were reverted.

1. The steward logs the key's record again unchanged, as a *mark*, and keeps its watermark below that. It recalls the key's copies. Every reader must then ask the steward.
2. Once the mark is in both tables, it pings the origin. It logs the write only on a frame that echoes a later time.
3. A read of a marked key waits for the outcome. If the origin is silent for 5 ms, the read gets the old value, and the origin must speak again.
4. No reader bypasses a silent steward's watermark, since both tables have the mark while the write may be on its way to the log.

With the first commit, 3 of the script's 300 seeds still failed. In the one that was traced, a reader saw the mark and waited for the watermark. That passed the mark and the write together, so it believed the old slot.
With the second, a reader believes no slot that was unsettled when it was read, and all 300 passed.

## Why it was reverted

Of 218 simulator tests, which are all but those that switch a rule off, 31 then failed. None of them showed a wrong answer.

| Tests | What failed | Could it be mended? |
|---|---|---|
| 19 | In a full pool, deletes kept failing, probably because the mark takes room for a record. | Probably, with a mark that only raises the slot's version |
| 9 | Requests were refused or held up on slow links, under cuts, beside a paused reader, and in a failover on a slow disk. These were not traced. | Not known. Each write takes two cycles of the log and a round trip to its origin. |
| 2 | Keys that are often written sent their lookups to the steward, and one of those runs had 1,042 `TRYAGAIN`. | Only in part, since each read of a key with a write under way must wait. |
| 1 | After a steward's death, 7,532 of 20,417 lookups had to wait for it. | Not for keys with a write under way |

So a fix is possible, but this one breaks the promises on time in ordinary faults, to keep one in a freeze of several hosts. It was not measured on real processes.

The attempt also had known gaps. Scans did not wait for marks, an absent key lost its mark if another key took the empty slot, and tables of earlier releases have no versions to mark.
