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

## `tail` waits for the map (2027-01-10)

The ledger now notes in `synced` how many blocks the map has recorded, and reports every 200 ms in place of every second. Any rollback past a recorded block gives a gap.

| Option | Verdict |
|---|---|
| A gap after every kill | It breaks the promise that restarts cause none, and each gap costs a scan. |
| Know a rollback by the files' times of change | A snapshot of the disk keeps those, and a `chown` changes them. |
| Print only recorded blocks | After a power cut, billing would lack spends that `restore` charges. The `ledger` fault scenario compares the two before the ledger is back. |
| The same, but a `tail` without `--follow` waits for a second and then prints the rest with a warning | Chosen. A follower gets them when the ledger runs again. |

A follower's lines come up to 200 ms and one change of the map later, and a busy ledger makes five such changes a second.
`a_line_that_was_followed_comes_again_only_after_a_gap_although_the_ledger_was_killed` in `crates/cli/tests/operations/feed.rs` takes the place of the expected failure.
