# The cold lookup

> Partly replaced by [frozen-node-stale-reads](../../bugs/clocks/frozen-node-stale-reads.md). Each lookup also waits for a proof, so it has more hops than are counted here.

> Replaced by [reader](reader.md). A node now reads the table itself.

Date: 2027-01-05

## The problem

Two thirds of the lookups are for keys that nobody has cached. Each needs a slot and then a record, and
the three ways to get them spend different things: the owner's CPU, hops, or the memory servers' one core.

## Options

`auction` on 10 + 3 on the Xeon, 10M keys, 4 s a rate, no cleaning, one run each while the machine was
also compiling. The second option is in a83297d, removed by 32bb7d2. The third is `--policy pooled`.

| Option | Pool verbs a lookup | p50 at 625k/s | Under load |
|---|---|---|---|
| The owner returns the slot; the asker reads the record | 0.87 | 0.17, 0.20 ms | p50 0.5 ms at 8M/s; completes 10M/s |
| The owner reads the record and returns it | 0.86 | 0.16 ms | p50 14 ms at 8M/s; completes 6.7M of 10M/s |
| Pooled: the asker reads two buckets, then the record | 3.5 | 0.19 ms | p50 0.51 ms and p99 1.75 ms at 5M/s, the highest tried |

Both owned options take four hops. When the owner reads, each value crosses two more sockets, and that
costs a fifth or more of the rate. It also needs the key in the request, where the slot needs only the tag.

## The choice

Own every shard that fits in memory, and return the slot. The owner still reads a hot key's record, once.

We expected pooled shards to saturate the memory servers near 2.5M/s. They held 5M/s, because a node with
3 links sends much fuller frames than one with 12. But they get no copies, so a hot key's lookups all land on
one server. [scale](../../measurements/scale.md) has the comparison with 40 nodes.
