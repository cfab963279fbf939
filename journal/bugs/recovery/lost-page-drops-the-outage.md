# One lost page cost the feed a whole outage

Date: 2027-01-09

Found by an independent test of the ledger.

## How it showed

While two servers were down, 650 readable keys were erased. `restore` brought 319 back, and the feed lacked 23,412 of 110,114 spends.

## The cause

At a page that it could not read, the ledger started over, and so let go of all later pages. `restore` also did not wait for a ledger that was still reading.

## The fix

The ledger notes a gap and goes on behind the lost pages. `restore` waits until it has read all that was written before the guard, and refuses if it does not run and the pool has such pages.

That was not enough, as commit 337f6117 shows. With deletes streaming while the servers died, 3 of 4,784 and 5 of 1,545 were in the lost pages themselves, and came back. So a steward now keeps its last second of pages, and appends them again when both servers are silent. The feed then lacked nothing.

## The test

`what_is_written_after_a_lost_page_is_still_in_the_feed` in `crates/cli/tests/operations/ledger/restoring.rs`. In the last cluster of the first rerun of the original case, no key came back and the feed lacked 28 of 100,913 spends.

## The cost

`restore` begins no sooner than 2 s after the acceptance. One loss can give several `gap` lines, even if nothing is missing. A steward of followed keys takes up to about 8 MiB more.
If it dies together with both servers, a delete of that last moment can still be undone.
