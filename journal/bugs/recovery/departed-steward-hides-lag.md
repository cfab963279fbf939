# `restore` took an absent ledger as current if the steward of its missed writes had left

Date: 2027-01-09

Found by an independent test of `restore`.

## How it showed

The ledger was stopped, a key was deleted, and its steward was restarted at once. The pool lost power 15 s later. `restore` did not refuse, and the key was back.

## The cause

Only a page's own steward told the map that it had been there to read for a second. Nobody did so for the last pages of a steward that had left.

## The fix

Each steward watches for borders that end a log. If a server of one of that log's segments still answers a second later, it tells the map that all pages there have aged. The border's own count of pages would not do, since it covers only the log's tail.

## The test

`a_ledger_is_behind_although_the_steward_whose_change_it_missed_died_at_once` in `crates/cli/tests/operations/ledger/restoring.rs`. Without the fix it fails while it waits for the map.

## The cost

If a ledger is away while a node leaves, and that node's segments are then lost, `restore` needs `--stale` even if the ledger missed nothing. Each steward goes over the feed's items twice a second.
