# Trying to break `sync`, sets and rate limits

Date: 2027-01-10

Someone who had not written [`sync`](../design/files/sync.md) or [sets and rate limits](../design/writes/sets-and-rate-limits.md) ran them as real processes on four crowded cores.
A client sent Valkey some 2,000 random commands a second, of 39 forms, with renames, `RESTORE`, scripts, changes of type and expiring fields. After each run a script read both sides whole, with every expiry, and compared them.

## What was wrong

Each is fixed, with a test that failed before.

| What happened | Cause | Now |
|---|---|---|
| A short copy succeeded 4 times of 4 while a budget changed every 600 ms. | It ended after 0.7 s. With no change told, the source counted as quiet. | The quiet second begins no earlier than the end of the pass. |
| After two `SWAPDB`s 4 ms apart it succeeded with 36 of 1,818 keys missing. | Tracking names no key for a swap, and keys that were read in between seemed gone. | A change in the count of swaps has all keys compared again. |
| It succeeded with a lone primary whose replica had been promoted and written to. | Only other primaries tell of a failover. | At the end it asks each replica that no longer follows. |
| After a loss it succeeded, and `restore` then brought back 968 keys that the source had deleted. | It sends no delete for a key that both sides lack, so the guard stayed. | It refuses while a restore is awaited. |
| Once it had filled the pool, it failed even after the source was emptied and given a few small keys. | It stored before it had deleted. | Where room is short, it deletes first. |
| Its reads counted as uses of every key, which decide what Valkey evicts. | | `CLIENT NO-TOUCH` |
| A user who may only write could run `HSET`, but not `SADD` or `SREM`. | The comparison of rights with Valkey's had no set commands. | It has them. |

A failure of TLS also began with "sync needs Valkey, or Redis 7 or later".

## Its rate

Stewards took the lookups with which `sync` compares for live ones, and held its own writes back for them. A load's lookups no longer count, and `sync` announces itself as a load.
It also takes 8,000 keys to hotshard at once, though still 2,000 from the source. These are keys of 64 bytes from one primary, in the dev profile. Other work shared the cores, so trust the CPU time.

| 500,000 keys | Seconds | The cluster's CPU seconds |
|---|---|---|
| Before | 10.9, 12.6, 13.8 | 12.4 to 13.3 |
| Its lookups do not count | 7.4, 8.1, 9.0, 12.2 | 6.9 to 7.3 |
| And larger steps | 10.4, 10.8, 11.7 | 5.5 to 5.8 |
| `load`, for comparison | 2.0 | 2.7 |

The larger steps saved CPU time, and showed no gain on the clock. Two million keys took 70 s before and 27 s after, in one run each, and 22 and 18 s to compare again.
One thread still waits in turn for the source, a lookup and the writes. Overlapping those is the next thing to try. Valkey spends 3 µs on a key, so one primary cannot give over 330,000 a second.

## What held

- **The source:** failovers that were planned, forced, or came of a kill, a pause or a cut bus. Both kinds of slot migration, `FLUSHSLOT`, `FLUSHALL`, a restart, a reload, eviction, killed connections and `CLIENT PAUSE`. Several of these came while `sync` was paused.
- **Reaching it:** TLS to a server and to a cluster, the documented rights on a cluster, and a cluster of Redis 7.0.12.
- **Odd keys:** empty names and values, the longest keys and values, 100,000 members, and the latest times of expiry.
- **hotshard:** nodes, memory servers and all coordinators were killed or paused, alone and while `sync` was paused. A loss of data failed the copy.
- **The import's end:** four clients sent chains of `SET GET` while `sync` had ended, ran on or slept, and while a steward or the leader was killed. None of 740,000 writes failed, came out of order or was undone.
  The first 300 took 10 to 70 ms, and up to 560 ms with a kill. With no coordinator they were refused.
- **The way back:** `tail`, with and without `--follow`, and `dump` left Valkey the same, after a steward's death too.
- **Sets:** 78,000 answers on sets of up to 50,000 members matched a model through six faults, while other writes turned the pool over. Both kinds of dump, the ledger and `restore` kept them. Thirteen shapes of Parquet lists were loaded right or refused.
- **Rate limits:** through three nodes and the same faults, no span of time got more than its tokens. A bucket of 3,000 that gains one an hour gave 2,999.

## What is left

- A promoted replica that `sync` could not reach got only a warning, and one that joined after the attempt began went unnoticed. Both now fail the run, and the primary is asked for its replicas twice a second. A replica that joins and is promoted between two of those is still missed.
- Stopping and continuing `sync` can interrupt a read of the source, which costs a pass.
- `tail --format resp` prints a large set whole for each change of it. 600 changes of 40,000 members took Valkey several seconds.
- Parquet lists of bytes that are not UTF-8 are refused as members.
