# `restore` stored old balances as if they were current

Date: 2027-01-09

Found by an independent test of the ledger.

## How it showed

A balance of 100 came back as 1,000 when the pool was lost during the ledger's scan. After a restore from the staler of two ledgers, the other added its ids, so a spend had its reply and no charge.

## The cause

Nothing recorded how long a gap was, or which folder had been restored. Every loss ends the feed with a gap, so a gap alone says nothing.

## The fix

Stewards tell the map which pages a server still had a second after they were written. A ledger that loses one of those, or has started over, counts as lapsed until a scan ends, and `restore` refuses it without `--stale`. The map names the folder of each run, and another is refused without `--replace`.

## The test

`a_ledger_that_was_behind_restores_nothing_unless_it_is_told_to` and `a_second_ledger_adds_no_ids_to_the_first_ones_balance` in `crates/cli/tests/operations/ledger/restoring.rs`, and `a_folder_is_stale_from_a_long_gap_until_its_scan_has_ended` in `crates/ledger/src/tests/restoring.rs`.

## The cost

About two proposals a second from each steward that writes followed keys. A new cluster has no such record, so it cannot tell that a ledger had stopped long before the old one ended.

## What was not enough

Commit 74cf025f stored such values and printed a count. It also put a field into the middle of each block, so it could not read the folders of 0.4.0. A fixture from that release now guards against this.
Going by the ledger's eviction was dropped on paper, since after a power cut of everything that comes before the loss is seen.

An independent test of commit 66ac4412 found that `--replace` from the better ledger gave its ids but not its values, if that ledger had been running and so had followed the first restore. Such a run now takes each key's last value before the loss from the feed, and gives no ids where the feed has none. `a_better_ledger_that_has_followed_anothers_restore_can_still_replace_it` shows it.
