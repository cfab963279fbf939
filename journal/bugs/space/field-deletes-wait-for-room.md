# A full pool refuses to delete some fields of a hash

Date: 2027-01-10

This is open. No fix was built, for the reasons below.

**Found by** a reading of [the fix for keys with ids](deletes-wait-for-ids.md), which left it.

**How it shows.** Hashes of 10 KB fill three servers of 128 MiB, and one is removed. A small field of each hash is then deleted. In 4 runs of 4, some got `TRYAGAIN` after 2 to 47% of the deletes. `DEL` of the same keys never did.

**Cause.** What is left of a hash needs a new record, which takes nearly as much room as the old one gives back, and takes it sooner. Such records stop once room is scarce, so that the cleaner keeps a segment to move into.
In a `Tight` pool these deletes wait with the puts.

**Considered.**

- To give them the last of the reserve would bring back [the bug](tombstones-take-the-reserve.md) in which all writes stopped for good.
- To hold them at the steward until cleaning has made room would hide short waits. But a `DEL` of that key would wait behind them, and garbage that is spread thinly makes no segment worth cleaning.
- A whole fix logs the deleted names without the rest of the hash. Every reader would then have to merge records, which is a new pool format.

**Test.** `tools/known-issues/cases/field_deletes_wait_for_room.py`. It races the cleaner. It takes only `TRYAGAIN` or `OOM` for the bug, and fails if a refused delete has changed its hash or `DEL` fails too.
