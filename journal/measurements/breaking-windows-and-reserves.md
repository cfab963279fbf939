# Breaking the new windows and the smaller reserve

Date: 2027-01-10

This is an independent test of [windows that allow for noise](../design/overload/windows-and-noise.md) and of [less room kept free](../design/space/less-room-kept-free.md).
All runs are of development builds on a crowded host. *Before* is 41dea8a2.

## Links that narrow

Four nodes each had a port of 4 Gbit/s, and eight connections that kept pipelines of puts under way, beside as many with reads. Then the ports narrowed to 20 to 200 Mbit/s at once.
After an idle spell, or one with short pauses of nodes and servers, no write was `UNKNOWN` and no node was evicted. A load on ports of 100 Mbit/s stored 211,017 puts a second, so the collapse of 0.5.0 is not back.

**After a busy spell, writes ended as `UNKNOWN`.** These runs had values of 100 KB and ports of 100 Mbit/s.

| Rule | `UNKNOWN` in each run |
|---|---|
| Before | 0, 0, 0, 0 |
| The new windows | 250, 42, 431, 381 |
| The same with hardly any reads | 14, 76, 38 |
| The same with few puts | 0, 0, 0 |
| Credit keeps at most 256 KiB to spare | 207, 405, 189 |
| And its target grows by no more than that takes | 74, 379, 167 |
| And over 256 KiB in flight are cut to what is carried after 150 ms | 130, 118, 48, 72 |
| And such a sender is cut after 50 ms, full or not, and for good | 32, 17, 49, 0 |
| And the log's and the reads' windows have those bounds too | 0, 0, 0, 0, 0, 0 |

The allowance for noise was in time, up to half a second of a sender's rate. When a link narrows 40 times, that is far more than a write may take.
We first blamed credit's spare room alone, which was wrong: no part was enough without the others.

**The bound is not in use, and this is a known issue.** It is kept in afa53969. It leaves light senders the new rule, and the simulator's crowded hosts still refuse no update with it.
But on 75 separate machines it is the heavy windows of the log that starve: 12 to 18% of updates were refused at 8 million lookups a second. The bound would tighten just those, and it has not been run there.
A larger bound for the log alone is the next thing to try.

With values of 1 MB and ports of 200 Mbit/s, a run of the old rule ended one write as `UNKNOWN` too.

## One narrow port

Seed 5 of `--links narrow` ended 8 writes as `UNKNOWN` with no fault, and 16 before. The oldest node had the port of 9 Mbit/s. Lost packets made a steward seem silent, so the node began to read that one's log ahead of a recovery.
It asked for 1.5 MB at once, and the answers to its own appends stood behind that.

We tried reading ahead one window at a time on a link that has a queue. Seed 5 then had no `UNKNOWN`, and refused no update in place of 79. Seeds 32 to 47 passed.
An overloaded recovery needs the log soon, so a second trial asked for twice what had come, and seeds 5 and 40 passed too.

**Neither is in use.** Both may make the next case worse, and the whole suite has not run with them. The second is in afa53969, with its test, and was [taken up later](../design/overload/old-writes.md#reading-ahead-in-pieces).

## A late server

Seed 26 of `a_late_server_that_is_needed_causes_no_refusal` fails, with or without these trials, so the test is expected to fail again.
A hot key's writes commit in turn, at 200 ms for each group. Then its shard's tables are moved, and the next group ends 570 ms later. The write behind it is refused after 1.2 s.

## A node and a server die in an overload

Clients ask for more than servers with links of 20 MB/s carry, and then one of each is killed. **This is open.** It shows mostly when the recovery takes over a second.

| Build | Kills after which other nodes' clients got `UNKNOWN` |
|---|---|
| Before | 0 of 9 |
| The new windows | 1 of 9 |
| With reading ahead in pieces, and parts of the bound | 9 of 29 |
| With growing pieces, and all of the bound | 1 of 15 |

## Full pools

Pools of 3 or 4 servers with 64 to 384 MiB were filled until they refused keys, by 2 to 16 nodes, with values of 8 bytes to 1 MB and patched hashes.
Under overwrites and deletes, nodes were paused or killed, up to all at once, and a server was paused, killed or drained. In all 54 runs that could be filled, deletes went on, puts came back within 1.1 s of the deletes' end, and repair ended. No acknowledged field was lost, and no deleted key came back.
The 26 earlier scripts for full pools and bursts held, and so did 300 seeds of `--scarce --large-hashes`.

Twelve stewards on a pool of 28 segments leave it full while it holds nothing, since each opens two. 0.5.0 does the same. It is now a known issue.

## Changed tests

- The test of a paused steward had lost its pool of twelve servers. That is back as a second test, four seconds longer so that it cleans enough.
- A repair used to give way whenever callers waited. Its test now shows that only at a load of 0.9, so it is weaker.
- The reader's tests use only narrow tables, where they used wide ones.
- The coordinators' measurement at full size has two repeats in place of three, and lighter stand-ins.
- The other changed tests are as strict as before, or went with the code that they tested.
