# A batch that was tried again kept its `DataLoss`

Date: 2027-01-10

Found by a review of the library.

## How it showed

From reading: a batch that was passed to `look_up` again would answer `DataLoss` for a key that had been restored or mended since.

## The cause

Only `TryAgain` counted as no answer.

## The fix

Every key that failed is tried again. What is left of the allowance stays, as `allow` says.

## The test

`a_key_that_was_lost_is_tried_again` in `crates/reader/src/lookups.rs`.

## The cost

None.
