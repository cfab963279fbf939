# Many members, and a pool of 4 billion keys

Date: 2027-01-08

The question was what grows with the members and with the pool, up to 400 nodes and 6.6 TB. All figures are from eight cores of a busy Xeon VM, and most are from one run.

## The pool's size

[The measurement with real coordinators](full-map.md) no longer started, because its stand-in servers did not answer today's probes. It now has 6.6 TB in segments of 4 MiB, which is four times
as many as the manual advises. The build was the tests' one, with debug assertions. Its fill ends once cleaning begins, which was at 547,000 segments of 730,000.

### Surveys kept leases from being renewed

One shard that moves has records in all its giver's segments. So in time every steward may name every segment, and all end a round together. Forty such surveys have 29M entries,
and decoding and adding them were the largest part of the coordinators' time. The lead changed hands six times in ten seconds, and three live nodes were evicted in 75 s.

| Option | Verdict |
|---|---|
| A dense encoding | Not built. By estimate it leaves a stall of 100 ms, and sparse surveys grow. |
| Parts, sent at once | Not built. A steward's renewals would still wait behind its own parts. |
| Parts of 4,096, at 12M entries a second for all stewards (9bc099ff) | Chosen. Two runs had 25 rounds in 20 s each, and no eviction. |

A round now waits for its surveys, which takes up to 2.4 s at this size and 0.6 s with segments of 16 MiB. The stand-ins send at that pace but do not wait. A part counts as progress, or a starved round would be abandoned.
The simulator's pools never need a second part, so its tests of space were run once with parts of four, and passed.

### A crowd that joins

Each coordinator cloned and encoded the whole map for each new node, with no bound on the copies under way. One encoding now serves for 2 s, and about 32 MiB are under way (d0a9995a). Forty nodes then had leases after 3 s.
The old code was not measured with a crowd.

At first 16 of the 40 were evicted. They had been admitted while they waited for their maps, and so could not renew. Now none is admitted before its map has left (f00c5315), and none was evicted.

### The inventory held its node up

It was a hash table of zones, which each round went over twice. It is now an array by segment that keeps its sums (29a53560). These are milliseconds of the node's thread, for 3 TB in segments of 16 MiB,
with four records in a zone. Each is the worse of two runs.

| | A tenth of the segments: before | After | All segments: before | After |
|---|---|---|---|---|
| Longest growth | 10 | 0.7 | 94 | 0.5 |
| Start of a round | 3.7 | 0 | 32 | 0 |
| Summing a survey | 10 | 1.2 | 93 | 1.8 |
| Clearing it | 3.3 | 1.0 | 35 | 1.1 |
| Dropping lists | 10 | 4.9 | | |

A record's death costs the same as before, about 270 ns with cold caches.

In a shortage, a steward that had given any shard away also counted its whole index anew. By arithmetic puts would wait 13 s for 400M keys. It now does so only if that is quick, or if the pool is called full.

### What is not settled

- **Failovers were slow in that measurement.** Until every node had the new map and the barriers had passed, a node's death took 1 s. With a server it took 2 s, and with the leader too 2 to 3 s.
  Those are rounded, from three runs each, and the leader used about a core throughout. With 80 stand-ins they took 3 to 4 s, and three live ones were evicted. An idle EPYC with a release build and half the pool had taken under 0.7 s.
- A run whose first election took 6 s, probably on cores that other programs shared, evicted 31 stand-ins and broke off.
- Forming 65,536 shards stalls the coordinators for about a second, which costs one election.
- A round with no victims still has a steward count anew after any shard has left. And no round ends until an heir has walked a dead node's tables, which are 26 GB with ten stewards. Neither was run at this size.

## The number of members

These are `hotshard node` processes with no requests, and 12 memory servers. The figures are percent of a core.

| | 40 | 128 |
|---|---|---|
| The median node | 2.1 to 2.9 | 2.1 to 2.4 |
| The busiest node | 3.2 to 4.5 | 4.8 to 5.9 |
| A memory server | 1.3 to 2.1 | 2.9 to 3.4 |
| All three coordinators | 21 to 24 | 38 to 52 |

Each message to a coordinator brought several passes over the members, which grows with their square. The passes are now paced (0b8cc3da). In adjacent runs with 128 nodes, the coordinators then took 43 where they took 51.

Looking at a node's idle sessions less often (cd686b38) **gained nothing** at 128, with 2.4 both ways, and was taken out. An idle node's profile is flat, and nearly half of it is the kernel.

`auction` with 1M keys took this much CPU in all processes. Rates this low fill no frames.

| Lookups a second | 40 bidders | 128 bidders |
|---|---|---|
| 2,000 | 2.3 cores | 5.4 cores |
| 100,000 | 5.0 cores, or 50 µs a lookup | 7.2 cores, or 72 µs |
| 300,000 | 5.9 cores, or 19 µs | Saturated, with refused updates |

**Eight cores are too few to load keys through 128 bidders.** One load of 1M took 59 s, where 40 bidders took 1.7. Another, which got about five cores, stalled for good. A node that misses a steward
pings all members ten times a second, which probably keeps a starved host starved. On a machine of its own that would be 8,000 frames a second among 400 members.

**400 nodes were not shown to work.** They were admitted, but need about ten cores when idle. On eight, they were evicted again and again and took no write, with and without these changes.
With the coordinators' logic and model nodes, 400 form a cluster and recover a dead steward within a second.
