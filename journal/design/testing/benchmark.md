# Checking every answer at full speed

Date: 2027-01-05

## The problem

A run must show that no read is older than a write acknowledged before it began, for millions of
reads a second from ten processes, on cores that the store needs. Several generators write the same
hot keys at once, and the store may order overlapping puts either way.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| One word a key, the highest acknowledged version | False alarms: of two overlapping puts, the lower version may apply last. |
| One writer for each key, or a lock on it | Removes the contention that `storm` and `ycsb-a` exist to cause, and closes the loop. |
| Raise the floor only to the oldest put still under way | Blind to a stale read of any version above that one, which is widest on hot keys. |
| Record everything and check afterwards | A 40 s run at quarter scale has 250M lookups. |
| A floor for each key, and for each put the highest version begun when it was acknowledged | Chosen. It costs 4 bytes a put, and a second look only when a read's version is not the floor. |

A test compares the chosen rule with the definition on random interleavings, and finds no false
alarm and no miss. Machines cannot share the ledger, so between them a sample is checked by the clock.

## What the generator costs

The aim was 60 ns a lookup, and it was missed. All figures are from a 32-vCPU Xeon VM that was also
compiling, and each is from one run.

| Setting, at 625,000 lookups/s for each generator | Time at work for each lookup |
|---|---|
| Against a hash map, its time subtracted; 10M keys; ledger in small pages | 192 ns |
| The same with the ledger in huge pages | 162 ns |
| In a real node, with the library's work on the caller's thread; debug profile, under `perf` | 320 ns, a fifth of one core |

The figures include the updates and the checks. In the last row's profile the largest parts were the
loop itself (at most 77 ns, since that includes its spinning), the library's search for local copies
(55), beginning updates (16), drawing keys (15) and judging answers (13, and 10 to parse budgets). It
was left there, because the generator has its own core in all but the one-core nodes of `clustered`.

The first attempt at huge pages did nothing: `MADV_COLLAPSE` fails on shared memory that is not mapped
at a 2 MiB boundary, and the kernel did not align it. 670c204 does.

## When the cleaner counts as at work

At first the benchmark began when one segment had been freed. That came after 0.2 to 1 s of
overwriting, while nearly all segments were still of one age. Overwriting as many keys as there are
took 16 s for 2M keys, too slow for 20M. So it goes on for 10 s, and the report gives the share.

## Clocks across machines

`merge` allowed the hosts' clocks 100 ms. Hosts that drifted to 123 ms gave 22,151 false stale reads
([scale.md](../../measurements/scale.md#stale-reads-that-were-clocks)), and a read that was really stale by less went unseen.

| Reference | For | Against |
|---|---|---|
| Generator 0, on a port of its own | Works for every target | A new flag and an unauthenticated port; generator 0 may be the one that is killed |
| A new admin question | Microseconds | Changes the wire version, and does nothing for Valkey |
| The wall clock in a coordinator's grant, and `TIME` for Valkey (chosen) | No new flag, port or message | Whole milliseconds; hotshard's Redis ports have neither |

Intersecting the bounds of 32 questions takes back most of the grant's rounding. We take the range of the readings before and after, not
a line through them, because a line assumes steady drift and would save only about 2 ms in a 40 s run at the 40 ppm that we saw.

Two generators on one machine, `storm` at 20,000 lookups/s for 4 s, one run of each:

| Case | With `--clock-skew-ms 100` | With measured offsets |
|---|---|---|
| A sound cluster; one generator's clock 300 ms ahead, by `faketime` | 39 false stale reads | None; the offset was found as 299.4 to 300.6 ms |
| Valkey; one generator's reads go to a replica that a proxy keeps 20 ms behind | None in 164 sampled reads | 7 in 176 |

In the second case that generator's own ledger found 798 more, against its own writes.
It has not been run on separate machines.
