# A budget that survived a loss forgot that its ids had not

Date: 2027-01-07

Found by a tester of the operator's tools.

## How it showed

The pool lost power. Ten hot budgets survived in their stewards' caches, but their chunks of older ids did not, so repeats rightly got `DATALOSS`. After a rolling restart that
held for 2.5 s more, and then 2,756 repeats were charged again.

## The cause

A steward that loads a key's chunks takes each one's end from its ids. A missing chunk has none, so it seemed to have expired, and the key's next record no longer named it.
Only the steward's memory still knew of the gap, and that was dropped within a second as not worth keeping.

## The fix

A chunk that is lost, or absent after an accepted loss, gets the latest end that the record gives for any chunk. The record names it until then, so each later steward finds the gap again.

## What lost

Replacing the record's chunks with the mark for lost ids would also have refused the repeats whose ids did survive.

## The test

`a_record_names_a_missing_chunk_until_its_ids_would_have_been_forgotten`, which fails without the fix.

## The cost

After a loss, a record may name some expired chunks for up to the time that ids are kept.
