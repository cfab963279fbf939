# Pipelined writes of one key were missing from the ledger's feed

Date: 2027-01-08

## How it showed

A check compared the feed with what clients had sent. Of 252,650 writes, 221 acknowledged `INCRBY`s and 117 `SET`s had no line, and 110 lines had an amount that nobody had sent. There was no `gap`.
Balances were right, and so were all writes with ids and all calls of the library. It needed no fault.

## The cause

The Redis port [merges](../../design/redis/redis-pipelining.md) the writes that one connection has in line for a key. It summed plain increments, and of plain puts it sent only the last.
No client could tell until there was a ledger. Then two top-ups became one, and a budget that was set and set back left no trace of its first value.

## The fix

| Option | Verdict |
|---|---|
| Sum only for keys that no ledger follows | Not built. The port would need the map's prefixes, and a rule for a ledger that starts while a sum is on its way. |
| Send them as the steps of one list, as all other merged writes go | Chosen. It removes a mechanism. |

A list used to take only writes of up to 5 KB. It now takes any that fit in its 1.25 MiB, so that longer puts do not each cost a round trip.

The test is `each_pipelined_write_of_one_key_has_its_own_line`. Without the fix it finds four lines for nine writes.

## What it costs

These are commands a second from one connection to one key, with `valkey-benchmark`. The two dev builds ran in turn on a busy host.

| Commands | Before | After |
|---|---|---|
| `INCR`, 64 deep | 124k, 128k, 161k | 165k, 108k, 128k |
| `SET` of 3 bytes, 64 deep | 97k, 90k, 91k | 67k, 86k, 111k |
| `SET` of 20 KB, 64 deep | 19k, 22k, 28k | 16k, 14k, 14k |
| `SET` of 1 MB, 16 deep | 275, 345, 372 | 152, 152, 144 |

Large values are slower because each now travels to the steward. Writes to different keys were never merged.
