# Consumers missed changes after a ledger's folder was replaced

Date: 2027-01-09

Found by independent tests of the ledger.

## How it showed

`tail --follow` printed nothing once the folder was new. After a start from a backup, a consumer that skips the numbers that it has missed 10 of 10 spends, with no gap.

## The cause

`tail` kept reading the old file. Block numbers came from the folder alone, and the cluster heard of a ledger's progress only when a segment could be freed, so it took a backup for current.

## The fix

`tail` fails once its file is no longer the one in the folder. A ledger reports its progress each second, so an older folder begins with a gap, and at a gap the numbers leap to the time in microseconds. The gap for blocks past the retention now has the place after them, where no consumer skips it.

## The test

`feed::a_consumer_is_told_when_the_folder_is_replaced_by_a_backup_or_an_empty_one`.

## The cost

One change of the map a second for each busy ledger. `block` needs 64 bits. A copy from a ledger's last second is not known for a backup, and the leap trusts the wall clock.
