# A coordinator's folder could be read by every user

Date: 2027-01-07

A tester of the coordinators made the folder beforehand with `mkdir`. `log.redb`, which holds the hash seed, then had mode 644 in a folder of 755.

The folder's mode was set only at its creation, and the files followed the umask. Now the folder is set to 700 at each start, and the files to 600 before anything
is written to them. A folder that belongs to another user, such as a mounted volume, keeps its mode, and the files' own mode protects them.

The test is `disks::a_folder_that_was_made_beforehand_is_closed_to_others` in `crates/coordinator/tests/processes`. A backup job that read the folder
as another user can no longer do so.
