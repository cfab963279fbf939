# A young backup of a ledger hid changes from its consumers

Date: 2027-01-09

Found by an independent test of the ledger, as the rest of [an earlier bug](feed-numbers-repeat.md).

## How it showed

A ledger went on from a copy that was made in its last second. A consumer that skips the numbers that it has missed changes, with no gap.

## The cause

The cluster hears of a ledger's progress once a second, so it took the copy for current. The copy then gave the original's last numbers to other changes.

## The fix

The feed's head has the inode and the time of birth of its file. In any other file, the next block follows a gap, so the numbers leap. A folder that is rolled back in place, as by a snapshot, keeps both, and that case is open.

## The test

`a_copy_of_the_folder_goes_on_with_a_gap` in `crates/ledger/src/tests.rs`. The same steps with the files overwritten in place are an expected failure beside it.

## The cost

A folder that is moved to another disk gives one `gap` line, though nothing is missing.
