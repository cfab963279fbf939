# Cleaning from an inventory

Date: 2027-01-08

## The problem

At 7490e87 a put at 60% live brought 0.86 relocations with 20M keys. Each took 2.1 µs at its steward and three verbs, and the walk
of the index added 0.42 µs to each put. A round has at most 4,096 victims, so with 4 billion keys the whole index would be walked every 11 s.

These are tied together. Walks made rounds dear, dear rounds needed a lead of 5% of the pool, and what is kept free is not there for victims to die in.
Under uniform puts, a victim's live share u solves u = exp(-(1 - u)/f), where f is how full the sealed segments are. A put brings u/(1 - u) relocations.
So 0.86 means f = 0.70, and 0.6 needs f = 0.64. Trailers took a tenth of what a put stored.

The roofline for a relocation is about 0.3 µs at the steward, by estimate: two copies of 400 bytes, a checksum and one search of the index. It needs two swaps.

## Finding a victim's live records

Only the last option was built. The figures for the others are arithmetic.

| Option | Verdict |
|---|---|
| Read victims whole | It reads 2.8 bytes for each live one, and a pooled shard fetches buckets for the dead records too. Once a dead node's shards are dealt out, 39 stewards would each read all of its segments. |
| Keep each slot's segment in a dense array, and scan that | With a lead of 1% it scans 490 positions for a relocation, or 0.25 µs. |
| Let one walk collect the victims of the next many rounds | It takes 1.5 bytes for a key, but a segment that is born and dies between two walks forces another. |
| Lists for each segment, kept at each write, of which the densest are dropped if memory is short (8473c692) | Chosen. With ample memory there is no walk, and with little it turns into the option above. |

A write only appends: an entry to the new record's list, and a name to the old one's list of the dead. The two are merged when a third has died.
Lists are for each MiB and not for each segment, so that one merge stays short with tiny records.

The inventory errs only upward. A shard that leaves is not subtracted, and whatever could bring a slot in unseen makes the steward walk as before.
A segment whose list was dropped needs no walk if its count is zero, which matters for rewrites, where segments die all at once.

## What each change gained

One node embedded in the generator had one core of a very busy Xeon VM, with 3M keys, and was offered 100,000 uniform puts a second. Each row is one run of 12 s, with parts switched off in one build.
The node was saturated, and so small a pool has not reached a steady state and has the same lead either way. **These figures are rough.** The time is that of the steward's own functions by `perf`, without copying, checksums and the allocator.

| Switched off | Puts a second | Relocations for a put | Verbs for a put | Steward's µs for a put |
|---|---|---|---|---|
| Nothing, twice | 100,000 and 100,000 | 0.84 and 0.75 | 4.14 and 3.90 | 2.9 in the second |
| Moves in groups (8e28f5aa) | 87,000 | 0.94 | 5.01 | 3.6 |
| Those and the lists | 82,000 | 0.96 | 5.07 | 4.3 |
| Packed trailers (0cd8844e) | 92,000 | 0.82 | 4.11 | |
| All | 75,000 | 1.14 | 5.64 | |

- **Groups** take a relocation from 3.2 verbs to 2.55. Its time was not measured apart from a put's, so the aim of 0.4 µs is not shown, and on the test host it is surely missed.
- **Lists** save the walk, but that row flatters them. A walk now also fills the inventory, at 33 ns for a slot where it took 11 in all. Keeping the inventory takes about 0.11 µs for each change.
- **Trailers** fell from about 45 bytes for a put to under 22. The model says that this saves 0.15 relocations. These runs are too noisy to show it.
  Giving trailers segments of their own would save the rest, but would double the appends and change recovery.
- **The lead** is now at least 1% of the pool (9b8c8d77). In the `cleaning` example, at 60% and 220 MB/s, 0.57 bytes are moved for each that is put, and no put waits.
  The price is slack: where 5% lasted longer than a second of writes, a round that a failover holds up now stops puts sooner.

With 8M keys and ample memory, after the pool had been written over, 80 s gave 0.615 relocations for a put and no page walked. That node was saturated too, and a quarter of the puts failed, so the cleaner may have run with less than its lead.
The model gives about 0.57 for 20M keys, which was not measured.

With 20M keys, 4 nodes on 8 cores of an EPYC and 300,000 puts a second, the lookups' p99 was 1.8 ms with everything on. It was 1.6 without groups, 2.0 without packing, 5.9 without lists,
12.0 with the old lead, and 1.9 and 12.3 with all off. Five more runs timed out or did not start. That shows no harm, and is too scattered to show a gain.

## Slow links

A round began with 256 to 512 KiB of relocations for each steward, which on a link of a few MB/s is a large part of a write's patience. The least window is now what clients lately stored, from 48 to 128 KiB,
and the window outlasts a round (8890abfb). These are simulated runs in which a write was refused:

| Least window | 4 MB/s | 3 MB/s | 2.5 MB/s |
|---|---|---|---|
| 128 KiB, as before | 0 of 48 | 11 of 24 | 16 of 16 |
| 64 KiB | 0 of 48 | 1 of 24 | |
| 16 KiB | 0 of 120 | 0 of 24 | 2 of 16 |
| 48 KiB, kept between rounds | 0 of 160 | 0 of 24 | 4 of 24 |

Smaller windows made rounds longer, and the pool then more often lacked room for a moment in the crashes that end a run. 48 was chosen on this one script. The bug stays open under 3 MB/s.

## Wrong guesses

- **That a poll should log at most 16 groups.** A walk finds each record in another victim, so its groups have one record each. Rounds with a walk crawled, and the node took 38,000 puts a second. The bound is now in records.
  The rows above that have groups on were measured before that fix.
- **That an `OOM` in a pool 30% full came from a hasty verdict of `Full`.** A guard against that made no difference in 48 set-ups with crashing nodes, and was dropped. The refusals that we traced were at the ceiling,
  which in a pool of 45 segments lies at 40%. A drain lowers it further, so that is the likely cause, but the case was not reproduced.

## Bugs fixed on the way

- `live_bytes` was the last survey's, so the alert saw 7% of a pool that was 42% full. It now includes the growth since, and sees 43%.
- With over 4,096 awaited slots, pages were refused and no round could end. Their slots now count as awaited, so only victims that they may point at are spared.
- A late bequest abandons the round only if the map already shows the tables as lost. Otherwise it could supply a slot in a victim that the heir had called clean. Such a slot is now taken as lost, as it would be a moment later. This was found by reading.

## Not settled

At full size, a steward no longer passes over the map for a round, and the leader sorts only the 16,384 emptiest segments (f2656cd9). Neither was timed.
A recount falls wholly into one round, and would take about 4 s for 100M keys. Records with ids, and those of pooled shards, still go through key queues.
