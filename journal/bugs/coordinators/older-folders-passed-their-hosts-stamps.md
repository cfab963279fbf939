# Two older folders passed their hosts' stamps, and overwrote the third's log

Date: 2027-01-10

## Who found it, and how it showed

An independent test of the coordinators found it. Three of five servers are cut off, and 200 writes are acknowledged. All coordinators stop.
Two start in place with folders from 4 s earlier, while only the three servers answer. They served at once, and 64 keys answered `DATALOSS` and one was absent, in 3 of 3 runs.

## The cause

An entry that all the coordinators have stored needs no stamp in the pool. So most servers bound the log only together with one folder that is whole, and neither was.
Each host's stamp showed that, but was used only if too few servers answered.

## The fix

A coordinator that does without another's answer always needs a log that reaches its host's stamp (`restart::pool_shows_no_more`).

## The test

`stamps::host::two_older_folders_wait_for_the_third_although_the_pool_shows_no_more`.

## What it cost, and what is left

A coordinator with an older folder waits for the absent one, or for `--vouch`, if its last run had stored an entry that neither of the two has now, even one that was never committed.
An empty folder names no cluster, so it has no stamp to go by. If both folders are empty or from other hosts, only the servers that answer can object.
