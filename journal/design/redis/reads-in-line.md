# Reads among the pipelined writes of one key

Date: 2027-01-08

We timed pipelines on one key beside Valkey, which `bench operations` does not do. The worst gap had nothing to do with size: `INCR` and `GET` in turn took 490 µs a pair, where Valkey took 2.5.
Writes in line for one key go to the steward as one list, but a lookup between two of them broke the line. So each command waited for a round trip of its own.

| Option | Why not, or why |
|---|---|
| Answer the read from the write's result | It does for `INCR` and `GET`, but not for `HSET` and `HGETALL`. |
| Make every read behind an unfinished write a step of its list | `SET` then `GET` would save a round trip. But a list's reply is logged, so a long value would be written twice more just to be read. |
| **Only if that write is itself waiting, and at most four reads behind each** | A lone pair runs as before. A run of reads goes back to lookups, which need no steward and can wait for a slow client. |

Only the last was built. The steps are those that a transaction already has for its reads, so the steward did not change.
The price is that such a read shares its writes' fate. It gets `TRYAGAIN` if they are refused or end as `UNKNOWN`, where a lookup might still have been answered.

## Room for a list's reply

A list had room for one typical value, however many it returned. So a line of `GETEX` failed its limit and ran again with the most room. With long values it failed again, and ran one by one.
The room now follows the number of values in line, and a list ends where that runs out.

## Results

These are µs for each pair or command on one key, in one run of each version on 8 cores of a busy Xeon VM. [The figures](../../measurements/operations-and-load.md) have repeated runs.

| Pipeline | Before | After | Valkey |
|---|---|---|---|
| `INCR` and `GET` | 486 | 8.1 | 2.6 |
| `HSET` and `HGET`, 1,000 fields | 618 | 16.7 | 3.5 |
| The same, 30,000 fields | 3,306 | 130 | 3.9 |
| `GETEX` of 30 KB, which only the room changed | 387 | 122 | 12.8 |

## What the tests found

`MEMORY USAGE` as a step left out the value's length, which it now counts.

The comparison of a pipeline with its commands one by one failed: a `GET` gave 35 for 29. The fake store kept the ids of a list that it had refused for returning too much, so the second try skipped a spend.
A steward applies a list to a draft of the key, ids included. The fake now forgets them too, and the same seeds pass.

Two tests of the bound on bytes failed once with `TRYAGAIN`, at a load average of 150 on 32 cores. The same binary passed on cores of its own. They need their writes to start within 0.9 s.
