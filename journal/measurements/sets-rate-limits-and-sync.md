# Sets, rate limits, the slow log and `sync`, timed beside Valkey

Date: 2027-01-10

**A hot rate limit makes 105,000 decisions a second for 192 clients, and 520,000 for 12 that pipeline. Lua on Valkey makes 61,000 and 180,000. Twelve clients that wait for each answer get 19,000, half of Valkey's rate.**
With `SET IFEQ` those twelve had got 640. A test of membership in a large set is up to a hundred times slower than on Valkey.

## Method

`hotshard up` with its three nodes, and one Valkey with no replica, ran on a 32-vCPU AMD EPYC, in release builds of 4c73d023 and of that commit with [the node split into crates](../design/operations/the-nodes-crates.md).
Each row ran once unless it has two figures. The host withheld under 2 s in most calls, 13 s in that with `sync`, 32 s in that with `SMISMEMBER`, `SCARD` and `SSCAN`, and 326 s in the first with the rate limit, mostly in an earlier step.

## One hot rate limit

`valkey-benchmark` sent `CL.THROTTLE` for one key through all three nodes, and a token bucket in Lua to Valkey. The limit was never reached.

| Clients | Pipeline | hotshard, a second | p99, ms | Valkey, a second | p99, ms |
|---|---|---|---|---|---|
| 12 | 1 | 18,100, 19,300 | 1.7, 1.5 | 34,200, 40,000 | 0.7, 0.5 |
| 192 | 1 | 108,000, 105,000 | 3.4, 3.7 | 61,400, 61,400 | 5.8, 5.4 |
| 12 | 64 | 517,000, 536,000 | 2.7, 2.6 | 171,000, 184,000 | 7.3, 8.4 |

A decision is a write that two memory servers have, which takes about 0.55 ms here. So the rate is the number in flight divided by that, and twice Lua's rate needs about 200 in flight.

## Sets

These are the medians of `hotshard bench operations` through the Redis port, in µs, with Valkey's after the slash.

| Command | 375 B, one key | 375 B, 500 keys | 98 KiB, one key | 98 KiB, 500 keys |
|---|---|---|---|---|
| `SISMEMBER` | 184 / 32 | 1,158 / 614 | 412 / 29 | 61,537 / 568 |
| `SMISMEMBER` | 281 / 38 | 1,920 / 979 | 729 / 37 | 60,011 / 943 |
| `SCARD` | 320 / 39 | 1,367 / 554 | 441 / 40 | 8,340 / 627 |
| `SMEMBERS` | 230 / 100 | 3,548 / 3,953 | 1,666 / 1,790 | 555,917 / 836,409 |
| `SSCAN` | 419 / 40 | 2,527 / 2,694 | 819 / 1,088 | 80,213 / 481,350 |
| `SADD` | 615 / 26 | 2,529 / 628 | 820 / 24 | 5,634 / 696 |

Through the library `SADD` took 541, 2,689, 814 and 6,474 µs.

The worst gap is `SISMEMBER` on large sets. It takes 123 µs a key where `SCARD`, which fetches the same record, takes 17. So most of it is the search through the members, which [now has an index](../design/writes/an-index-for-large-sets.md).

## The slow log

With 16 clients and pipelines of 32 on one node, a threshold that logs every command made 399,000 to 420,000 `GET`s a second in four runs, and the default 399,000 to 444,000. `SET` made 199,000 to 228,000 with either.
The tool's rates come in steps of about 5%. No build without the slow log was timed.

## `sync`

| Source | Copy, with its comparison | `--verify` |
|---|---|---|
| 3M keys of 100 B | 28 s | 24 s |
| 20,000 keys of 50 KB | 4.5 s | 2.1 s |

That is 106,000 keys or 220 MB a second from one primary.
