# The manual's size of a spend in the feed was wrong for hashes

Date: 2027-01-10

An independent test of the clients and the feed found it.

## How it showed

The manual said that a spend takes about 100 bytes of the room that is kept for an absent ledger. One `HS.HSPEND` of a hash of 23 KB took 23,093 bytes.
So a ledger that was stopped during 60,000 of them, in a nearly empty pool of 3 GiB, got a `gap` in their place, in two of two runs. With a hash of one field it had them all.

## The cause

Each group of changes carries the value that it left, which is what the ledger stores for `restore` (`format/src/feed.rs`).

## The fix

The manual now says so. The cost is unchanged, since carrying only the changed fields would be a new format, and a ledger could then not mend a key's value after a gap. There is no test.
