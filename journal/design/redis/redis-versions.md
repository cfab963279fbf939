# What the port costs, and ordering its reads by versions

> Partly replaced by [beside-valkey](beside-valkey.md). A read that found the older version now mostly gets the newer answer, and does not run again.

Date: 2027-01-08

## The port's own work

Once the reader had made lookups cheap, we expected parsing and scheduling to be the port's limit. They were not. `cost_of_each_command` runs the port against a store that answers at once,
with 8 connections that each send 200 keys at a time and values of 350 bytes. These are nanoseconds of the port's thread for each key, system calls included, in three runs on a VM whose load average was over 100.

| Command | Before | After |
|---|---|---|
| `MGET` of 20 | 284, 175, 312 | 216, 122, 111 |
| `HS.MGET` of 20 | 162, 176, 175 | 211, 115, 220 |
| `GET` | 197, 260, 256 | 270, 159, 159 |
| `SET` | 563, 603, 597 | 539, 488, 496 |
| `INCRBY` | 390, 516, 513 | 412, 418, 420 |
| `HS.SPEND` | 482, 488, 488 | 512, 497, 500 |

The noise is as large as the gain, so we steered by callgrind. A key of the three reads took 1,630 instructions, 1,685 with versions, and 1,320 in the end.

- A batch with any repeated key compared every key with itself, and copied its answer onto itself. That was over a third of the gain.
- Lengths of one or two digits are read, and those of three written, with no loop. A string in the middle of a list passes the general path by.
- In a real cluster, the most time in one place went to cache misses in the table of open reads. A batch now loads its buckets side by side first. That was not timed by itself.

The floor is two copies of the value, into the reply and into the socket, which is about 60 ns. A write still reads the clock three times. Two of those readings keep a pause from extending its deadline, so we left them.

## Reads that ran twice

What did hold the port back was [the order of reads](redis-read-order.md). When two overlapping reads of a key differed, the later ran again, and all of its connection's replies waited for that.
The hottest budget is in about one auction in seven and changes with each of its steward's batches. So a busy connection was nearly always waiting for a second lookup, one after the other.

| Option | Why not, or why |
|---|---|
| Give the later read the earlier's answer | That answer may be from before the later command was sent. |
| Trust the order in which the reads were sent | A change reaches the two tables at different times, so a later read can find the older slot. |
| **Compare the slots' versions** | It was ruled out when a version counted the changes of one slot. Since [watermarks](../lookups/floors-and-watermarks.md) it rises with the shard's log. |

The reader now keeps each answer's version if its caller asks, at 8 bytes a key. Versions are compared only within one epoch of the shard. An absent key, or one that the reader left to the node, has none and runs again as before.
Two answers may agree although the later is the older, so the higher version is carried on to the next read.

## Beside Valkey Cluster

These ran in turn on an idle AMD EPYC with 32 hyperthreads, on commit 6fd5c9e5 with a switch for versions. The host withheld at most 2.4 s of CPU from any group of runs. No answer was wrong.
They are too short and small for headline figures.

```sh
hotshard bench auction --keys 4M --generators 40 --duration 3 --warm-up 1 --ageing 0 --rates 3M,4M,6M \
    --via redis --nodes 10 --memory-servers 6 --gather-us 1000
hotshard bench auction --keys 4M --generators 40 --duration 3 --warm-up 1 --ageing 0 --rates 3M,4M,5M \
    --via valkey --nodes 40 --memory-servers 12
```

| Set-up | p50 at 3M, ms | p99 at 3M, ms | Passes 3M, 4M | Completed of 6M |
|---|---|---|---|---|
| Valkey Cluster, 12 primaries | 3.9, 2.6, 2.8 | 7.9, 5.9, 5.4 | 3 of 3, 2 of 3 | Not run. Of 5M: 42, 100, 100% |
| 10 nodes, 6 servers | 5.0, 5.0, 5.3 | Two not kept, 12.8 | None | 76, 68, 63% |
| The same without versions | 13.8, 10.0 | 32.8, 23.2 | None | 49, 41% |
| 10 nodes, 12 servers | 15.9 | 350 | None | 45% |
| The same, and generators that do not gather | 15.6 | 137 | None | 37% |
| 20 nodes, 6 servers | 9.1 | 41.7 | None | 82% |

Versions halve the latency and raise the rate at saturation by half. **The port still loses to Valkey**, which passes 4M where it fails 3M.

The machine was not the limit, since only 18 of its cores were busy. Ten nodes took ten cores at every rate, although each had two. Our guess is that a node's one protocol thread, which is both reader and steward, was full.
We did not measure the threads apart. With 20 nodes the updates' p99 was over 2 s, and we do not know why. A connection that only writes may have been taken for a bulk job.
Nodes with no shards for the clients, beside a few stewards, are the next thing to try.
