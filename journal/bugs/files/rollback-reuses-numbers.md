# A ledger that was rolled back in place gave numbers twice

Date: 2027-01-10

Found by a review of the [fix for young backups](young-backup-hides-changes.md).

## How it showed

After a rollback in place to a state of the last second, or a start from a copy that 0.4.0 had written, new changes got numbers that a consumer had seen. It skipped them, and no gap told it.

## The cause

The cluster hears of a ledger's progress only once a second. A rollback keeps the inode, and format 1 does not name its file.

## The fix

The numbers leap to the time at every start, so none is given twice, whatever became of the folder. A ledger that is asked to stop first tells the cluster how far it has come, so any rollback after that gives a gap. A file of format 1 counts as a copy if it is younger than its last block.

## What is left

After a kill and a rollback to the last second, that second's changes come again under new numbers, with no gap. A cursor notices it.
The folder and the cluster are then just as after a kill at the time of the snapshot, where a gap is promised not to come. To tell the two apart, the coordinators would have to record each block before any consumer sees it. Then `tail` could not print the last blocks before a power cut, which `restore` uses.

## The test

`a_folder_that_is_rolled_back_in_place_gives_no_number_twice` and `a_folder_of_format_1_is_read_whole_and_can_be_added_to` in `crates/ledger`, and `feed::a_consumer_is_told_when_a_stopped_ledger_is_rolled_back_in_place`. What is left is the expected failure `a_folder_that_is_rolled_back_in_place_goes_on_with_a_gap`.

## The cost

A stop takes one more change of the map, or up to 1 s more if the coordinators are away.
