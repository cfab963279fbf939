# The reader kept slow links full, and starved other requests

2027-01-08. Fixed.

## How we knew

CI failed on fda8e21f: in `overload-reads` a request took 1,123 ms, against a limit of 1,000. It had passed on our machine just before, so the first guess was a slower host.
That was wrong. Twelve runs here took 610 to 1,340 ms, and three were late. Before the reader, [ten runs](../../design/testing/fault-findings.md) had taken 300 to 356 ms.

The two runs that we had trusted took 963 ms and 1,240 ms, the second excused by the host's pauses. We had read their verdicts and not their figures.
A figure at nine tenths of its limit is a finding, even in a run that passes.

## The cause

Every rule for a slow link is stated in windows, and a window is what the link carried in 25 ms.

| Links owe | What happens |
|---|---|
| One window, on two links | The origin starts no lookup, and no write that stores nothing. |
| Two windows | A referred lookup's read is refused. |
| Three windows | A write's read is refused. |

Those rules worked because all lookups passed the first of them. The reader passed none. It had one bound of its own, which was two windows for each link, summed over the pool.
So it kept the links over the first level for good, and one link could be far past the third.

Shedding did its part, and refused 882,000 of a node's 1,009,000 failed lookups. But the servers were late, so the reader asked owners, who name a slot at once.
The batches that were taken thus all came to read their records, and the records came long after the deadline.

## Options

The figures are the longest request in milliseconds, in single runs on 8 cores. The scenario has values of 10 KB. The last column has 20,000 values of 3,000 bytes.

| Option | 10 KB | 3,000 bytes |
|---|---|---|
| As it was | 610 to 1,340 (12 runs) | Not run |
| A: large records fill only half of a link that has a queue, and the rest are referred | 351, 356, 340, 299, 370 | 1,256 and 1,755 |
| B: the reader begins no key while the origin is held back and queues are over 10 ms | 594, 550, 473 | 438, 444, 469 |
| B, and the reader prefers the replica whose link is not full (cd505863) | 454, 408, 370 | 560, 528, 529 |
| A and B, chosen | 327, 410, 371 | 512, 451, 687 |

A alone passed the scenario, and was nearly taken for the fix. Values just under the 4 KiB from which a record counts as large showed that the cause was still there.
With values of 500 bytes, A took 233 and 274 ms, and both together 180.

B is the fix of the cause. It also asks for long queues, so that one burst of repair or of large values stops no auction.
A stays because a few hundred large records overfill a link before B can see it. We did not extend A to small records: a node that is short of CPU also sees queues, and a referral costs it several lookups' work.
Steering gained at one size and lost at the other, so it was dropped.

Nearly all the auctions of this scenario are still late (99.97%), since one batch is more than the links carry in 10 ms.

## Tests

`overload-reads`, unchanged, and two tests of the reader: `a_link_with_no_room_is_asked_for_no_large_record` and `a_reader_that_is_held_back_begins_no_key_but_ends_those_begun`.
A late run's events now name its longest request.
