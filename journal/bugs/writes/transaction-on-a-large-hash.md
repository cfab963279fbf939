# A transaction on a large hash was never applied

Date: 2027-01-07

**Found by** a tester of clients.

**How it showed.** A hash had one field of 1 MB. A `MULTI` of 5,000 commands that added and deleted 70 small fields in turn got `TRYAGAIN` every time, though it was within every limit.

**Cause.** Deleted fields leave empty places, and after about 70 the whole hash was copied twice to be rid of them. That rule counted fields and not bytes, so the list passed its 100 ms.

**Fix.** Only the places are compacted. The values are copied when that drops as many bytes as it keeps.

**Test.** `small_fields_that_come_and_go_never_have_a_large_one_copied` in `apply/table.rs`.

**Cost.** While a group of writes runs, deleted fields may take as much memory as the hash.

The same tester found that an `HSET` of 10,000 fields is refused by a limit that no page named. The limit stays, and the error and the manual now state it.
