# How a put checks its key

> Replaced by [put-believed-a-records-flags](../../bugs/writes/put-believed-a-records-flags.md). A put now goes by [a proof in the slot](batches-and-cycles.md), or else reads and checks the whole old record.

Date: 2027-01-05

## The problem

A slot has a 32-bit tag, not the key. With 61,000 keys in a shard, one new key in 70,000 meets another's
tag, so a put must make sure that the slot it replaces is its own.

## Options

`auction` on 10 + 3 on the Xeon, 10M keys, 4 s a rate, no cleaning, one noisy run each. The first and last
are in a83297d, removed by 32bb7d2.

| Option | Pool verbs a lookup at 8M/s | p50 at 6.25M/s | At 8M/s | Completed of 10M/s |
|---|---|---|---|---|
| Read the whole old record | 0.87 | 0.54 ms | 1.23 ms | 38% |
| Read its head and key (two runs) | 0.87 | 0.50, 0.42 ms | 0.53, 0.49 ms | 100% |
| No read at all | 0.81 | 0.40 ms | 0.37 ms | 94% |

The last row is not safe. It bounds what a slot with a 128-bit digest could gain, and leaves out the price:
a 32-byte slot doubles the index, and the bytes of every direct read. The runs at 10M/s are at saturation
and say little; the first row's collapse there is more than its extra bytes explain.

## The choice

A put that replaces the value whatever it was reads the head and key. That saves nothing in verbs, but
overwriting 1 MiB no longer reads 1 MiB. Other writes need the value anyway. A hot key's record is in the
owner's cache, so its writes read nothing.
