# A pipeline of writes and scans of one long hash is refused on an idle cluster (open)

Date: 2027-01-10

An independent test of the clients found it.

## How it shows

A pipeline has `HSET` and `HSCAN MATCH` of a hash with 90,000 fields, a hundred times over. In 8 of 9 pipelines, 171 of the 200 commands got `TRYAGAIN`, and another key's `INCR` took 330 to 430 ms. Sent two at a time, none was refused.

## The cause

This is from reading. The port merges the writes and the reads between them into one list (`redis/src/schedule/merge.rs`). A steward gives a list 100 ms, and then ends it with `TRYAGAIN`, which the port passes to every member.
Only other errors make it run them one by one.

## The fix

None was tried. Scans could stay out of such lists, or a list that ran out of time could have an error of its own.

## The test

The case `scans_in_a_pipeline_are_refused`. With one scan for each write it did not show on idle cores, in three runs. With four it showed in three of three.
