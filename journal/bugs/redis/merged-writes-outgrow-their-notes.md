# A plain pipeline left gaps in the feed

Date: 2027-01-10

Found by a tester of the Redis port.

## How it showed

A client pipelined 200 pairs of an `HEXPIRE` of 1,000 fields and an `HS.HSPEND`, all on one hash. Each was acknowledged. In 3 of 3 runs the feed had 14 `gap` lines for the key, and lacked over 800 of 1,000 spends and up to 5 of another client's. After a restore the key refused new ids.

## The cause

A group's notes may take half a segment, and longer ones all give way to one gap. Two places put writes together without counting their notes:

- The port merged writes into a list that carried up to 1.25 MiB. A note of a change to fields has their names twice, as asked for and as they took effect.
- The steward added a write of any length to a group that had under an eighth of a segment of notes. Those went with it.

## The fix

`Write::most_noted` bounds a write's notes from the write alone. The port ends a list where that passes the room that every cluster has. The steward begins a new group for a write that might not fit beside the notes that it has.
So only a write whose own notes pass the room gets a gap, and it is alone in it. No format changes.

A lower limit on what a merged list carries would not have been enough. A kept expiry adds 10 bytes to a field of any length, and a short float can give a sum of 5 KB.

## The tests

In `crates/cli/tests/operations/feed.rs`, `a_pipeline_whose_notes_outgrow_a_group_is_fed_whole` covers the port, and `a_list_that_is_too_long_for_the_feed_takes_no_other_write_with_it` the steward.
`no_write_is_noted_at_more_length_than_it_says` checks the bound against the notes that are made.

## The cost

The port does not know which keys are followed. So on any key it merges 340 to 500 KB of writes to fields in place of 1.25 MiB, and about 200 sums of floats.
An independent test measured what that costs. With memory servers 2 ms away, 55 to 84 of a pipeline's 300 `HSET`s of 200 KB to one key got `TRYAGAIN`, in 10 of 10 runs. With no delay, or before the fix, none did. Limiting only the lists of followed keys would narrow that.

## A fault of the fix

An independent test found that a write with long notes got `TRYAGAIN` for as long as fields of its hash kept expiring, in 7 of 7 runs, and that other clients' spends waited behind it. Each step began with the note of an expiry, so the write was never the first to be noted.
A step's first write now never waits. In return the port leaves room for the longest such note, so its lists hold about 1 MiB of notes and not 2.

`fields_that_keep_expiring_do_not_starve_a_write_with_long_notes` shows it. Its first draft passed without the fix, since the write got through just before the last field went.
