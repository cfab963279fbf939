# `tail` misnumbered a gap, and left out a crashed ledger's last block

Date: 2027-01-10

Found by a review of the [lock-free `tail`](paused-tail-fills-the-disk.md).

## How it showed

If the feed was pruned past the count in `synced` that `tail` had read, its gap got a number above those of the next lines, which a consumer then skips. If the ledger died between a commit and its write of `synced`, `tail` left that block out, though `restore` used it.

## The cause

`tail` cut the head's range of blocks down to `synced`. The rest of the head still spoke of the whole range, and nothing but a running ledger raises that count.

## The fix

The head is never cut. If it is ahead of `synced`, `tail` syncs the log itself. It reads again if the folder has changed meanwhile, since the head may then be of a commit that is half written.

## The test

`the_places_rise_although_the_feed_is_pruned_past_what_a_consumer_knows` and `a_consumer_gets_the_block_that_a_ledger_stored_as_it_died`, in `crates/ledger/src/tests.rs`.
`a_paused_reader_does_not_fill_the_disk` opened its own reader, and so would have passed with a `tail` that locks. It now pauses a `Tail`, and fails with one that does.

## The cost

A `tail` that meets a commit under way makes one sync of its own.
