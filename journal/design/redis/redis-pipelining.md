# Running a Redis pipeline concurrently

> Partly replaced by [redis-read-order](redis-read-order.md) and [hashes](../writes/hashes.md). Reads of one key also keep their order, and `MULTI` works on one key.

Date: 2027-01-05

## The problem

Redis runs a pipeline one command after another, each in about a microsecond. Here a command takes a
round trip to other processes, so the same rule would hold a connection to a few thousand commands a
second. Yet a connection's commands on one key must take effect in order.

## The design

A command waits only for earlier ones of its connection that touch one of its keys, where one of the two
writes (`crates/redis/src/schedule.rs`). That leaves the case which this store exists for: a bidder that
pipelines increments of one hot budget would still get one through for each round trip. So writes that
stand in line for one key are merged into one, and its result is split again (`merge.rs`). If a merged
spend is refused although a part of it would fit, or a merged increment overflows, nothing has been
applied, and the writes run one by one.

One connection and one key, with `valkey-benchmark -c 1` against `hotshard up --nodes 3`. Three runs
each, on a 32-core VM with a load average of 40 to 70 from other work, so only the ratios mean much:

| Commands | A second |
|---|---|
| `INCR`, not pipelined | 8,292, 5,631, 5,513 |
| `SET … GET`, which cannot merge, 64 deep | 11,465, 6,257, 8,643 |
| `INCR`, merged, 64 deep | 479,616, 457,666, 361,011 |

The other way, to have the node keep a caller's writes to one key in order and send them all at once, was
not built. It would cover conditional writes too, but every retry and every change of steward would have
to keep that order, and the library's callers do not need it.

## Where the thread's time goes

To see the front end alone, the node's state machine was swapped for a hash map, with the engine thread
and the hand-off left in place. `MGET`s of 20 keys with 355-byte values, from 8 connections 8 deep, ran at
171,000 a second (3.4M keys) in one run. In a profile of that load the front-end thread's largest cost was
copying values, and the next were in the kernel. No function of parsing or scheduling took more than an
eighth of what the copy took.

[Operation gaps](../writes/operation-gaps.md) has the later work under full load, and why the window grew.

## A surprise

`MULTI` is answered with an error, so that a person sees the reason at once. redis-rs 1.8 subtracts one
from the index of a failed reply to leave out `MULTI` itself, which overflows and panics in a debug build.
Answering `OK` and refusing only what follows would avoid that, but would tell the client that a
transaction had begun. The refusal stays, and `docs/commands.md` warns of it.
