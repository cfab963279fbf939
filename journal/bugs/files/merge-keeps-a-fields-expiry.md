# `load --merge` kept a field's expiry against -1

Date: 2027-01-09

An independent test of the operator's tools found it.

## How it showed

A row gave a field the expiry -1, for never. The load succeeded, and all 20 such fields still expired.

## The cause

`expiries` in `files/members.rs` drops the -1, so the merge could not tell it from an expiry that was not given.

## The fix

A row carries the names of the fields that it says have no expiry. The merge, the check of a row in doubt and the comparison with a live key all ask `Row::states_expiry`.

A -1 for a field that the row lacks was still ignored, as a second independent test found. A merge now refuses that, as it does a time.

The comparison used to have a mask of 64 bits for this. Using that for the merge lost on paper: its last bit stood for all further fields, and its places shift when `--skip-missing` drops a field. The mask is gone.

## The test

`files::a_merge_takes_the_expiry_of_just_the_fields_that_are_said_to_have_none`, which failed before the fix.

## The cost

None that we know of.
