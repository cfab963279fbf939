# What a frame costs a memory server, and when it should spin

Date: 2027-01-08

## The problem

Once lookups read the tables, a server's share of 25M lookups a second is 2M reads of buckets or cells, 1.4M reads of records, 0.6M swaps and 250 MB of appends.
They come from 40 nodes, in a frame every 0.4 to 1 ms from each. The old load example had ten connections, equal lengths and no pace, so it showed none of that.
`examples/load.rs` now sends this mix, and the server could barely carry it: it was saturated at 1.12 times its share.

## The method

Commit b17eb012 has each design below behind a letter. There were two kinds of run, both on Zen 5 virtual machines with 10 µs of injected delay and a region of 4 GiB.

- **Whole trials** lasted 1.5 s, six of each in random order, on a machine that ran only three such servers. The host took under 0.5 s of CPU time from each round of trials.
  Even so one design's cost ranged over 30%, so only large differences show.
- **Slices** changed the design at random every 4 ms, about 800 times each, on a machine that was compiling. Their medians agree to about 1% within a sitting.

## The roofline

A frame of 70 verbs carries 19 KB of replies and 6 KB of requests. By `perf`, 30% of its time was in running the verbs, and nine tenths of that was stalled on prefetches.
The copy into the reply took 4%, the kernel's copies 17%, and its clearing of fresh pages 5%. Nearly all the rest was TCP, which on loopback also runs the receiver's side and wakes it.
So a server whose verbs were free would be only half as fast again. Fewer frames, which are up to the nodes, gain more than anything here.

## Verbs and buffers

Times are µs for a frame at saturation.

| Design | Letters | Whole trials, median and range | Slices |
|---|---|---|---|
| Before | | 14.6, 12.7 to 17.3 | 16.0 |
| One buffer for all connections' input | `i` | 14.1, 12.8 to 17.5 | 15.9 |
| Shared buffers for replies | `o` | 14.2, 13.3 to 17.7 | 15.1 |
| Ask for each verb's first byte while the frame is checked | `c` | 12.9, 11.4 to 14.7 | 15.6 |
| **All three, as kept** | `ioc` | **12.9, 12.0 to 13.6** | **13.5**, with `b` and `s` |

Together they raise saturation from 1.12 to 1.34 times a server's share. In slices they gain more together than apart: in another sitting `c` took `io` from 18.6 to 16.0.
We think that `c` gains by page walks, which are long in a virtual machine and now overlap. An [earlier trial](memory-server.md) of it, with equal lengths, had shown nothing.
The whole trials do not confirm the buffers' gain. They were kept for the slices' sake, and because an idle link then holds no memory. Nodes share their input buffers in the same way.

These lost, each on top of `ioc`, which took 16.0 µs in that sitting of slices:

| Design | Letters | Slices | Why it is not kept |
|---|---|---|---|
| A special case for swaps of 32 bytes | `s` | 15.8 | It lost 1% in another sitting. A swap waits for memory, not for `memcmp`. |
| Streaming stores for appends | `t` | 15.8 | It also lost 1% there, and needs unsafe code. |
| Prefetch 32 verbs ahead, not 8 | `b` | 15.7 | It also lost 1% there. |
| Prefetch past the outer caches | `n` | 15.9 | It lost 3% there. |
| Prefetch all bytes in the check, and none later | `iouv` | 16.3 | |
| Prefetch only the first bytes | `v` | 18.6 | |
| Prefetch, send the replies that are due, and then run the frame | `iop` | 18.7 | We had hoped to hide the misses behind a system call. All of `c`'s gain went, and we did not find out why. |

A first sitting of slices flattered `o`, since turning it off made each connection allocate its buffer again. The first table's slices were made after that was mended.

Frames used to be served in the order of their connections' numbers. In the order of arrival (`f`) they cost the same, and the p99 at saturation was 5.9 ms against 7.4. That was kept.

At its share, with frames every 700 µs, the server still uses its whole core. The p50 of a round trip went from 0.90 to 0.80 ms, and the p99 from 6.9 to 4.8.
**So this load does not fit within 2 ms.** The example's clients sleep on their sockets, and waking them was a fifth of the server's time at a tenth of the load. A node that wakes by its own timer spares it that.

## Waiting

Each cell has the share of a core, and the p50 of a round trip in µs, from whole trials.

| Nodes, µs between frames, load | Spinning as before | Never spinning (`z`) |
|---|---|---|
| 3, 500, 2% | 61%, 105 | 28%, 114 |
| 6, 400, 5% | 86%, 82 | 51%, 103 |
| 10, 200, 16% | 100%, 102 | 89%, 110 |
| 10, 200, 100% | 100%, 224 | 100%, 231 |

Spinning saves 10 to 20 µs. That is nothing to a frame that has gathered for hundreds, but [a good part](paced-rounds.md) of a lone request's time.
So a server now spins only if its connections are few and its frames have at most 8 verbs on average. Thousands of lone requests a second still keep its core busy.

| 40 nodes, every 1 ms, at 10% | Letters | Core | p50 |
|---|---|---|---|
| **Rests, and reads other sockets during the delay, as kept** | | **80%** | **127** |
| No rests | `r` | 99% | 80 |
| Reads no socket during the delay | `d` | 83% | 128 |
| The same, with rests of 250 µs | `dg` | 71% | 216 |
| Sleeps through the delay, as part of the rest | `l` | 77% | 235 |

We had blamed the polling through the injected delay for the 80%. That was wrong: a nearly empty frame costs 18 to 20 µs here however the server waits.
Its CPU time follows frames and not lookups, so it follows load only if nodes send less often when they have little to ask.

## The node's end

With 12 servers and 220,000 lookups a second, the functions of `channel/pool` that `perf` could tell apart took 1.5% of a node's thread, and its passes over the servers 0.2%.
It allocates nothing for a verb. A list of the servers that have work was therefore not built.
