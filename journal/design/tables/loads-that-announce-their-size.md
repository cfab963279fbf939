# Loads that announce their size

Date: 2027-01-09

## The problem

[One `load`](../../measurements/operations-and-load.md) stored 1.7M to 1.9M keys a second, against a target of 2M. Keys spread evenly, so all tables fill together, and the load stands still each time that they grow.
The check before a load reads every row, so it knows what size they will need.

## The design

`load` estimates its distinct keys with a HyperLogLog, and tells each steward in every tick. While nobody else uses the cluster, a table that must grow skips the sizes that those keys would overfill, and is rebuilt without the usual pace.
It takes only sizes that it would have passed through anyway, and no table grows before it is crowded. So a load of keys that exist changes nothing.

| What may go wrong | What bounds it |
|---|---|
| The load does not fit, and slots would take the room of records | It names no size unless the pool would then be at most three quarters used. Tables skip nothing in a pool that is crowded. |
| The size is wrong or huge | Skipping adds at most 64 MiB to a steward's tables. It takes neither all tables past a quarter of the pool, nor a steward's past its memory. |
| The load dies | The size is forgotten after 500 ms, and tables that are far too large shrink 10 s later, as after deletes. |
| The pool has no run for the larger table | The steward next asks for the usual size. |

The first trial (e908c87e) had only the bounds of 64 MiB and a quarter, and a size near 2^64 overflowed its arithmetic. With a looser rule for skipping, it had taken a tenth more of the pool.

## What it gained

Release builds loaded 3M rows of 113 bytes into 3 nodes and 3 servers, in turn, on 8 cores of a busy Xeon VM.

| | Thousands of keys a second | Changes of the map | Tables, MiB | Keys stored in a pool that is too small |
|---|---|---|---|---|
| 6c4e3af1 | 607, 636, 563 | 3,344, 3,172, 3,203 | 502, 503, 501 | About 1.19M, with 128 MiB of tables |
| With the size | 727, 735, 643 | 1,056, 1,035, 1,025 | 499, 502, 502 | The same |

On an EPYC VM with 32 cores, 8M such rows went into a new cluster of 10 nodes and 3 servers of 3 GiB. Each of three rounds had two loads of each build, and the rates include the check.
The host withheld 146 and 62 s of CPU from the two builds' first round, which included other runs, and under 10 s from the others.

| | Millions of keys a second |
|---|---|
| 6c4e3af1 | 1.86, 1.68, 1.76, 1.96, 2.10, 2.06 |
| b1c56894, which has other changes too | 2.16, 2.30, 2.47, 2.48, 2.46, 2.45 |

So every load met the target. In dev builds, the first trial had done as well as a cluster made with `--expected-keys`: 756 and 811 against 809, from 604 and 617.
A pipe, `--no-check` and `--rate` give no size, and a load beside live traffic gains nothing.
