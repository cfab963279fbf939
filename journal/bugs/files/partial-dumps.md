# A cut, a missing part and a stale part of a dump went unnoticed

Date: 2027-01-09

Found by a review of the known limits of dumps.

## How it showed

A JSON dump that ended early at the end of a line loaded with success, and so did a folder that lacked a part. An empty JSON dump was refused.

## The cause

A dump said nothing of its part or its time, and in JSON nothing of its end.

## The fix

Dumps have format 5, with a label of the part and the time. In JSON the first line and the last carry it in the member `dump`, so every line with a key keeps its form, and a split dump still loads. A line of its own at the end would have broken programs that expect a key on each.

## The test

`files::a_dump_that_is_cut_short_or_lacks_a_part_or_has_a_stale_one_is_refused`.

## The cost

0.4.0 cannot read the binary format. Some parts without the others, and a filtered JSON dump that kept just one of its two ends, need `--as-written`. A stale part that is under 12 hours older only gets a note.

## A stale part of the same day, 2027-01-10

That last case shows at once: set a part's time ten minutes back, as an hourly job with one failed part would leave it, and `load` stored its old values with a note.
No threshold can tell such a part from a repeated one, so `load` now refuses whenever parts did not begin together, which it takes as within a minute. `--parts-within` lets the operator say what only the operator knows, and keeps the other checks on.

A name for each run in the label would have needed a new format and a flag on every host, and a job that always passes the same name would have the bug again.
