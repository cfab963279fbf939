# A forgotten `HS.HSPEND` was taken for another kind of command

Date: 2027-01-09

Found by an independent test of the clients.

## How it showed

Sent again after `--remember-ids` had run out, one id in a busy hash got the error that another kind of command had used it.

## The cause

Such a spend has an entry for each field, and a chunk begins with the last entry of the one before. That entry outlived the others.

## The fix

An entry in a chunk counts only until its own time has come.

## The test

`an_id_whose_time_has_come_is_new_although_a_later_chunk_has_its_last_entry` in `crates/node/src/steward/write/ids/gate.rs`.

## The cost

None. An id was never promised for longer.
