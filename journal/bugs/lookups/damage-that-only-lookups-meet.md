# Damage that only lookups met was neither mended nor shown

Date: 2027-01-09

An independent test of reads and damage found it.

## How it showed

Slots were wiped in one table. Lookups met them 2,629 times, and `status` said healthy. When the steward and the other table's server then died, 19 keys answered `DATALOSS`.

## The cause

The reader referred such a lookup without saying why. An owner answered it from memory, and another steward from the first table. A hot record had the same fate, since its steward answers from its cache.

## The fix

The reader lists what fails a check (`reader/src/suspects.rs`). For a table, the node has the shard marked as doubtful, and its steward compares both.
For a record, it reads both replicas and mends the bad one (`context/mend.rs`). Neither counts as damage until that second look, since a late read may have met reused memory.

## The tests

`damage_that_only_lookups_meet_is_mended` in `crates/cli/tests/operations/tables.rs`, and `a_hot_record_that_only_lookups_read_is_mended` in `damage.rs` beside it.

## What it costs

A lookup that passes its checks does no more work. One that read a new cluster's table just before that was written can cause a needless pass over it.
