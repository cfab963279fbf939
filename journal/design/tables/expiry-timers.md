# Deleting keys on time, and shrinking tables

Date: 2027-01-06

**The problem.** A lookup that found an expired record had its steward log a delete, and waited for it. A walk over the index was the only other way for a key to go, and
it checked at most 25,600 records a second. So with short expiries the readers did most of the deleting, and unread keys piled up.

## Reads of expired keys

> [Mass expiry](mass-expiry.md) has since built the third option.

| Option | Verdict |
|---|---|
| The origin answers "absent" by its own clock | Not built. A node with a slower clock would bring the key back, and expiry is promised to be for good. |
| The steward answers "absent" before its delete is committed | Not built. Its successor could bring the key back in the same way. |
| A time in the map, behind a barrier, before which all keys have expired | Not built. It needs a stream of commits, and must lag by the 2 s in which a write can still extend a life. |
| The steward deletes each key when it is due | Chosen, in ad6378d. A reader then finds no slot, which is the cheapest lookup of all. |

A timer is only a fingerprint and a time, and the record is read again before it is deleted. A timer that named the record would save that read, but a wrong one
could then delete a live key.

A lookup that comes while the delete is under way still waits for it. In `fleeting` at 2.1M (6983022, 10 + 3 on 24 cores, 4M keys, 4 s, two draws), that was 279 and 102 lookups
of 8.4M, while 213,487 and 79,137 keys expired. Both runs passed, with a p99 of 1.72 and 1.80 ms.

## Unread keys

`valkey-cli --pipe` wrote 1.5M keys with `PX 1000` to two nodes, and `DBSIZE` was then read each second. The host was crowded, so the times are rough.

| | Seconds to write them | Keys left at the end | 1 s later | 5 s later |
|---|---|---|---|---|
| 0.1.0 | 5.1 | 1,371,096 | 1,330,939 | 1,152,507 |
| With timers, a development build, three runs | 10.5, 15.8, 14.0 | 166,761, 94,733, 99,323 | 0 | 0 |

The writing took longer because the deletes went on beside it. A load of keys without expiry took 8.9 s before, and 8.6, 14.0 and 11.6 s in these runs.

## Shrinking

A scan's cursor knows a table by its size, which was enough while [no size came back](scan-cursors.md).

| Option | Verdict |
|---|---|
| A count of rebuilds in the map | Not built. A stored row cannot gain a field. |
| Bits of the table's birth in the cursor | Not built. Any one rebuild could go unnoticed by chance. |
| The size's remainder by 16 counts the shrinks | Chosen, in 9f10970. |

At first the count wrapped, so a size could come back after 16 shrinks, and a scan that rested between two pages for all of them could miss keys. That is unlikely, but it is a wrong answer.
Now the count stops. A table that has been emptied and filled 15 times keeps its size, which it will probably need again.

After 99% of 1.5M keys were deleted, the two nodes' indexes went from 37.7 MB to 1.06 MB within 13 s, and a scan listed all the keys that were left.
