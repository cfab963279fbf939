# A map of the full size on real coordinators

Date: 2027-01-05

The in-process model put the leader at 11% of a core at the peak rate. It left out Raft, disks and sockets. We put the model's
nodes on threads and sockets, against three real coordinator processes. [figures-parts.md](../../measurements/figures-parts.md#coordinators-with-a-map-of-the-full-size) has the
command and the present figures.

Three things make a stand-in cost what a real node does, or more: reports name all of its shards, surveys name every
segment, and a seal is proposed apart from the allocation before it. A real memory server would map about 280 GB, so
a thread answers the probes instead.

## The first runs missed

Share of a core for the leader: the mean, and the busiest second. One run of each, alone on a 32-vCPU EPYC VM, but two of the last.

| | Versions a second | Peak rate | Node and server die | Server restarts empty | Follower at the peak rate |
|---|---|---|---|---|---|
| As it was | 726 | 71%, 88% | 83 to 92%, 111% | 105%, 123% | 32% |
| Headroom gathered; seals wait for the next entry or tick | 458 | 50%, 76% | 61 to 66%, 88% | 95%, 107% | 26% |
| Headroom gathered; allocations and seals 5 ms apart (chosen) | 181 | 31 to 35%, 68% | 42 to 63%, 90% | 78 to 86%, 98% | 12 to 16% |

Recovery took 458 to 660 ms in all of them. It is mostly the wait for the lease, which an election overlaps.

An earlier run on a busy machine, with each seal still in its allocation's message, gave 62% at the peak rate. In its profile the
three coordinators spent 60% of their time in the kernel, most of all on waking other threads. Planning and cleaning were a few percent.

- Deltas about other nodes' segments were meant to gather for 10 ms. But every allocation also changes the headroom, and any change
  of the globals went to all nodes at once.
- An entry costs the leader about 0.5 ms in its Raft and disk threads, whatever it holds. Holding only seals left one entry for each allocation.
  A node keeps at least three segments open, so an allocation can wait 5 ms too, unless the pool is short or the node has to get away from a server.

The restart of an empty server is still close to a core. There the stand-ins finish 26 to 29 rounds in 8 s, each with 40 surveys of
359,000 segments, because their victims are wholly dead and their walks take 0.1 s. A real walk of 100M slots should take longer. We
left the stand-ins as they are.

## Real nodes, and a small pool

With 65,536 shards and a roomy pool, clients are back under 10 ms as soon as with 1,024 ([figures](../../measurements/figures-parts.md#carried-to-4-billion-keys)). Our first try left the pool at
the benchmark's own size, and puts were refused for seconds:

```sh
hotshard bench auction --nodes 10 --memory-servers 3 --shards 65536 --keys 1M --rate 1M --duration 8 --kill-at 3 --ageing 1
```

| Code | Shards | Updates that failed | For how long |
|---|---|---|---|
| 3e52c8c | 65,536 | 1,051,299 | All 10 s that were left of the run |
| 3e52c8c | 1,024 | 1,050,884 | The same |
| 359704c | 65,536 | 540,012 and 643,385 | All 5 s that were left; about 8 s, and again later |
| 359704c | 1,024 | 9,336, 28,587 and 30,877 | Under 1 s |

Only the first run of the third row had the machine to itself, and the runs were 8 to 25 s long. No answer was wrong. In the run that we
watched, 43,690 tables were stale and took 6 s to rebuild. No new segment may be cleaned meanwhile, and the two servers had 25 to 32 pairs of free blocks,
so the pool turned tight and then full. That does not explain the second row, which we did not see again. Neither is fixed.
