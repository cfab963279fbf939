# Thousands of expired keys stopped scans and dumps with one server left

Date: 2027-01-07

Found by a tester of the core, after a fix that had been tried with few keys.

## How it showed

One of two memory servers died, and then 20,000 keys expired. `SCAN 0 COUNT 500` always answered `TRYAGAIN`, and `dump` failed after 35 s, just when a backup matters most.

## The cause

Only a steward may call a key expired, so a page asks about each key that seems to be. It asked about them one after the other.

With one server the log takes no delete, so the reaper had left a stalled key queue for each of those keys. A question joined that queue, and waited for its next retry, which comes after 10 µs for each stalled queue.
A few such waits used up the page's 2 s, and the next try began from nothing. A plain `GET` of an expired key had the same wait, which with 200,000 stalled queues would be all of its time.

## The fix

- A read that joins a stalled key queue makes it ready at once (`steward/write/key_queue.rs`).
- A page asks about up to 256 keys side by side, and repeats only a question that was turned away (`origin/scan/doubts.rs`). So a page of thousands also ends on a slow network.

The tester suggested that the origin drop a key whose time the map shows to have passed for all. That was not done, because the steward may hold a logged change that renews the key, and lookups would have stayed slow.

## The test

`many_expired_keys_stop_no_scan_with_one_server_left` in `crates/cli/tests/operations/scanning.rs`.

## The cost

None that is known.
