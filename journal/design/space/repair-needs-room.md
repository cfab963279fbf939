# Why repair is no faster

Date: 2027-01-09

## The problem

At full shape and 4M, [repair](repair-yields.md) went at 235 to 280 MB/s, and the aim is 950. We looked for a way to make it several times faster with auctions no later, and **found none**. The product is unchanged.

9e0120f7 has the switches and a trace of the leader. Its `tools/bench/repair_trial.py` runs `bench auction` with the flags below, and prints the trace.

## The roofline

We profiled a dev build for 1.5 s, in which it copied about 165 MB/s and relocated 390,000 records a second. About 1.2 GB crossed a socket.

| Work, on nodes and servers together | CPU, s |
|---|---|
| The kernel's copies, and zeroing its buffers | 0.50 |
| Copies in the processes | 0.45 |
| Checksums | 0.14 |

A copied byte crosses two sockets. So 950 MB/s of copying would take at most about 1.7 cores for this work, spread over all hosts. The copier could do without two of its own copies, but that is a small part.
Regions are touched at start, and no page fault was among the 32 costliest functions.

**Room costs far more time than copying.** In the trace, the free space stayed near the level that twins must leave, and twins often had nothing to take. These counts are of full shape, in segments of 4 MiB with about 10,000 records each.

| Cleaning must gain room for | Segments |
|---|---|
| 500 missing replicas | 250 |
| The climb from about 130 free after the kill, to the 250 that twins must leave | 120 |
| Clients' puts | 30 a second |

Victims were 48% live, so each segment gained costs about 9,500 relocations. A repair of 8 s then takes 5.8M, and we counted 5.9M to 6.3M.
At 950 MB/s it would take 1.7M relocations a second, where the same load with no fault has about 0.2M.

## Faster cleaning, and more twins

These are single runs of a release build on 32 cores, with `--nodes 40 --memory-servers 12 --keys 20M --rate 4M --duration 17 --kill-at 3 --warm-up 1 --ageing 5`. Each lost 2.4 GB, and no answer was wrong. Before the kill the p99 was mostly 5 to 8 ms.

- *Early* makes room as soon as the tables are whole, and not only after the wait of 3 s.
- *Lookups first* takes the copier out of the exceptions in `puts_lookups_first`. That switch is not in the commit.

| Least pace of cleaning | Blocks for a twin | Early | Lookups first | Ended after, s | p99 from 2 s after the kill, ms | That of updates | The virtual CPUs waited, s |
|---|---|---|---|---|---|---|---|
| Gentle, as it is | 8 | | | 78% at 14 | 88 | 322 | 14.7 |
| Gentle | 2 | Yes | Yes | 13.8 | 10.4 | 40 | 0.5 |
| Twice that | 4 | Yes | | 9.6 | 18.8 | 54 | 0.7 |
| Twice that | 2 | Yes | Yes | 8.2 | 27.4 | 77 | 0.4 |
| By the thread's load, however densely requests come | 4 | | | 8.2 | 25.2 | 61 | 0.4 |
| The same | 2 | Yes | Yes | 8.0 | 26.4 | 70 | 0.3 |

The host disturbed the first run, so it is no baseline. No switch was timed by itself.
**Twice the speed after the wait costs about two and a half times the p99**, on cores that all processes share. More twins alone did not help. With a host for each node, the pace by the thread's load may be the better one, but we did not run that.

## Keeping the room ready

The relocations could be made before the loss. `X_STAKE=1` adds one server's worth of room to the cleaner's lead, if a server is at most an eighth of the pool, and within a third of the garbage.

| | As it is | With that room |
|---|---|---|
| Records moved for each put with no fault, in the model of twelve servers that are 50% live | 0.32 | 0.47 |
| Repair ended after, s | 10.4, 9.8, 9.0 | 7.6, 9.2, 8.8 |
| p99 from 2 s after the kill, ms | 61, 35, 32 | 39, 64, 80 |

The last two rows are of a dev build on six busy cores, in turn, with `--nodes 6 --memory-servers 12 --keys 5M --rate 200k --duration 14 --kill-at 2 --warm-up 1 --ageing 5`. Their latencies say little.
It lost, since 45% more cleaning at all times bought little there. **It was not run at full shape**, where both its gain and its cost at the peak rate are unknown.

## A kill late in a round

In all six runs at full shape, **103,000 to 303,000 updates failed in the first 2 s**, and in the five calm ones the auctions' p99 was then 290 to 420 ms. After those 2 s, updates failed only in the disturbed run. We did not record how many were `UNKNOWN`.

Each kill came during a cleaning round, which had used a part of its headroom. The free space then fell to between 116 and 134 segments, against a reserve of 120, and cleaning rose to about a million records a second.
We infer that puts waited for room, and that the cleaner raced while shards and tables were being recovered. That may also be the slow second which [the earlier entry](repair-yields.md#what-is-left) left untraced.
A lead that also covers what the kill itself takes might cure it, for far less than a server's worth. [A later trace](../../bugs/overload/kill-at-peak.md) found that and two other causes.

## Wrong guesses

- **That a cheaper copy would speed up repair.** That can hold only in a roomy pool.
- **That room can be made in the wait of 3 s at no cost.** At full shape the cleaner already spends it climbing back from the reserve.
