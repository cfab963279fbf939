# Bugs: lookups

These bugs are about the path of a read, from the caller to the pool and back. The [design](../../design/lookups/README.md) has its own list.

| Entry | Date | Subject |
|---|---|---|
| [colliding-keys-unreadable](colliding-keys-unreadable.md) | 2027-01-07 | Of two large values whose keys shared a tag, one could never be read. |
| [damage-that-only-lookups-meet](damage-that-only-lookups-meet.md) | 2027-01-09 | Damage that only lookups met was neither mended nor shown. |
| [expired-key-stopped-dumps](expired-key-stopped-dumps.md) | 2027-01-07 | With one server left, an expired key stopped every scan. |
| [expired-keys-stop-scans](expired-keys-stop-scans.md) | 2027-01-07 | Thousands of expired keys stopped scans and dumps with one server left. |
| [flipped-floor-bit](flipped-floor-bit.md) | 2027-01-09 | One flipped bit in a floor word ended direct reads. |
| [last-server-hid-written-keys](last-server-hid-written-keys.md) | 2027-01-07 | With one server left, keys that were being written could not be read. |
| [reads-in-a-transaction-refused](reads-in-a-transaction-refused.md) | 2027-01-07 | With one server left, a transaction of reads was refused. |
| [reads-wait-for-coordinators](reads-wait-for-coordinators.md) | 2027-01-07 | With one of two servers away, lookups wait for the coordinators (open). |
| [scan-misses-seen-key](scan-misses-seen-key.md) | 2027-01-07 | A scan missed a key that a `GET` had returned. |
| [tests-damaged-an-unread-replica](tests-damaged-an-unread-replica.md) | 2027-01-10 | Two tests waited for the mend of a replica that nothing read. |
